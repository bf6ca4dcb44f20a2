package schedule

import "github.com/branchyard/branchyard/internal/workspace/pb"

// These are about what things take in a gateway's memory, besides their text.
const (
	// CampaignBytes is for one with no runs, and the samples of its progress.
	CampaignBytes = 8 << 10
	// A run has an entry, two places in maps, and one in a scan. One that waits or is waited for has more.
	runBytes, waiterBytes, linkBytes, batchOverhead = 200, 150, 16, 100
	// A line is in several maps and lists while its file is checked.
	lineBytes, afterBytes = 300, 48
)

// BytesOf returns about how much memory a batch's runs take while their campaign is open.
func BytesOf(index *pb.QueueIndex) int64 {
	bytes := batchOverhead + linkBytes*len(index.After) + waiterBytes*min(len(index.Ids), len(index.After))
	for _, id := range index.Ids {
		bytes += runBytes + len(id)
	}
	return int64(bytes)
}

// Bytes is CampaignBytes, and BytesOf each batch.
func (c *Campaign) Bytes() int64 { return CampaignBytes + c.bytes }

// bytes counts the spec twice, since it is encoded again to be stored.
func (l Line) bytes() int64 {
	bytes := lineBytes + len(l.ID) + 2*len(l.Spec)
	for _, id := range l.After {
		bytes += afterBytes + len(id)
	}
	return int64(bytes)
}
