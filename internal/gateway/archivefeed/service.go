package archivefeed

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// segmentVersions and segmentBytes bound what an archiver that is catching up must do again after an interruption.
	segmentVersions, segmentBytes = 20_000, 64 << 20
	messageBytes                  = 1 << 20
	lagPatience                   = time.Second
)

// A Service is the archive's part of the public API. It is also the collector of the archives' metrics.
type Service struct {
	Stores *storeclient.Client
	// Leader makes a call of the leading sequencer.
	Leader func(context.Context, *pb.Request) (*pb.Response, error)
	// Cluster returns the fingerprint that a caller knows the cluster by.
	Cluster func(context.Context) string
	// MustBeOperator fails for any other caller.
	MustBeOperator func(ctx context.Context, doing string) error

	// Anyone may ask for metrics, so those of one second share a call.
	scraping  sync.Mutex
	scraped   []*api.ArchiveStatus
	scrapedAt time.Time
}

type stream = *connect.ServerStream[api.ArchiveRecords]

func (s *Service) serve(ctx context.Context, to stream, read func(*Feed) error) error {
	if err := s.MustBeOperator(ctx, "keep an archive"); err != nil {
		return err
	}
	message, size := &api.ArchiveRecords{}, 0
	feed := &Feed{Stores: s.Stores, Versions: segmentVersions, Bytes: segmentBytes, Send: func(record *pb.ArchiveRecord) error {
		encoded, err := record.MarshalVT()
		if err == nil && size > 0 && size+len(encoded) > messageBytes {
			err = to.Send(message)
			message, size = &api.ArchiveRecords{}, 0
		}
		message.Records, size = append(message.Records, encoded), size+len(encoded)
		return err
	}}
	err := feed.Answer(read(feed))
	if errors.Is(err, ErrDiverged) || errors.Is(err, storeapi.ErrInvalid) {
		return connect.NewError(connect.CodeInvalidArgument, err)
	} else if err != nil {
		return err
	}
	return to.Send(message)
}

func (s *Service) position(ctx context.Context, note *api.ArchiveNote) (*pb.ArchivePosition, error) {
	response, err := s.Leader(ctx, &pb.Request{Call: &pb.Request_Archive{Archive: note}})
	if err != nil {
		return nil, err
	} else if response.Ledger == nil {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the leading sequencer is too busy"))
	}
	return &pb.ArchivePosition{Version: response.Head, Index: response.Index, Ledger: response.Ledger, Cluster: s.Cluster(ctx)}, nil
}

// NoteArchive implements the API.
func (s *Service) NoteArchive(ctx context.Context, note *api.ArchiveNote, to stream) error {
	return s.serve(ctx, to, func(f *Feed) error {
		head, err := s.position(ctx, note)
		if err != nil {
			return err
		}
		return f.Position(ctx, head)
	})
}

// ReadArchiveLog implements the API.
func (s *Service) ReadArchiveLog(ctx context.Context, request *api.ArchiveLogRequest, to stream) error {
	return s.serve(ctx, to, func(f *Feed) error {
		head, err := s.position(ctx, &api.ArchiveNote{Confirmed: &request.After})
		if err != nil {
			return err
		}
		return f.Log(ctx, request, head)
	})
}

// ReadArchivePage implements the API.
func (s *Service) ReadArchivePage(ctx context.Context, request *api.ArchivePageRequest, to stream) error {
	return s.serve(ctx, to, func(f *Feed) error { return f.Page(ctx, request) })
}

// Lags says how far behind each archive is, given the leader's answer to an Inspect.
func (s *Service) Lags(ctx context.Context, inspected *pb.Response) (lags []*api.ArchiveStatus) {
	ctx, cancel := context.WithTimeout(ctx, lagPatience)
	defer cancel()
	for _, mark := range inspected.GetArchives() {
		lag := &api.ArchiveStatus{Url: mark.Url, Lag: inspected.Head, Holds: !mark.Lapsed && mark.Needs >= inspected.Horizon}
		if mark.Confirmed {
			lag.Confirmed, lag.Lag = &mark.Needs, inspected.Head-mark.Needs
		}
		if lags = append(lags, lag); lag.Lag == 0 {
			continue
		}
		since := mark.AdvancedUnixNs // stands in for a commit that cannot be read
		if mark.Confirmed {
			if oldest, err := s.Stores.At(tenant, mark.Needs+1).Commit(ctx); err == nil {
				since = oldest.Receipt.EndedUnixNs
			}
		}
		lag.LagSeconds = max(0, time.Since(time.Unix(0, since)).Round(time.Millisecond).Seconds())
	}
	return lags
}

var (
	lagVersions = prometheus.NewDesc("branchyard_archive_lag_versions", "Commits that an archive cannot restore yet.", []string{"archive"}, nil)
	lagSeconds  = prometheus.NewDesc("branchyard_archive_lag_seconds", "The age of the oldest commit that an archive cannot restore yet.", []string{"archive"}, nil)
)

// Describe implements prometheus.Collector.
func (s *Service) Describe(to chan<- *prometheus.Desc) {
	to <- lagVersions
	to <- lagSeconds
}

// Collect implements prometheus.Collector. It gives nothing while no leader answers.
func (s *Service) Collect(to chan<- prometheus.Metric) {
	s.scraping.Lock()
	defer s.scraping.Unlock()
	if time.Since(s.scrapedAt) >= time.Second {
		ctx, cancel := context.WithTimeout(context.Background(), lagPatience)
		defer cancel()
		inspected, _ := s.Leader(ctx, &pb.Request{Call: &pb.Request_Inspect{Inspect: &pb.Inspect{UseOnly: true}}})
		s.scraped, s.scrapedAt = s.Lags(ctx, inspected), time.Now()
	}
	for _, lag := range s.scraped {
		to <- prometheus.MustNewConstMetric(lagVersions, prometheus.GaugeValue, float64(lag.Lag), lag.Url)
		to <- prometheus.MustNewConstMetric(lagSeconds, prometheus.GaugeValue, lag.LagSeconds, lag.Url)
	}
}
