package checker

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// compare checks that the cluster's last snapshot is the model, and so that the runs that did not
// commit left nothing. Scripts never read counters or mailboxes, so those may start from anything.
func compare(state *model, history *History, cluster Cluster, verdict *Verdict) error {
	if err := compareFiles(state, history.Head, cluster, verdict); err != nil {
		return err
	}
	context, err := cluster.Context(history.Head)
	if err != nil {
		return err
	}
	if !maps.Equal(context, state.context) {
		for _, key := range keysOf(context, state.context) {
			got, inCluster := context[key]
			if want, inModel := state.context[key]; got != want || inCluster != inModel {
				verdict.Add(KindState, "", "context key %q is %.80q (set: %t), and the replay gives %.80q (set: %t)", key, got, inCluster, want, inModel)
			}
		}
	}
	if err := compareCounters(state, history, cluster, verdict); err != nil {
		return err
	}
	return compareMailboxes(state, history, cluster, verdict)
}

// keysOf returns the keys of all the maps, sorted.
func keysOf[V any](all ...map[string]V) []string {
	var keys []string
	for _, one := range all {
		keys = slices.AppendSeq(keys, maps.Keys(one))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func compareFiles(state *model, head uint64, cluster Cluster, verdict *Verdict) error {
	lists, err := cluster.Files(head)
	if err != nil {
		return err
	}
	files, wrong := slices.Concat(lists...), []FileHash{}
	found := make([]*file, len(files))
	var mutex sync.Mutex
	inParallel(len(files), func(i int, scratch *[]byte) {
		found[i] = state.find(files[i].Path)
		if hash, _ := found[i].summary(state.seed, scratch); found[i] == nil || hash != files[i].Hash {
			mutex.Lock()
			defer mutex.Unlock()
			wrong = append(wrong, files[i])
		}
	})
	slices.SortFunc(wrong, func(a, b FileHash) int { return strings.Compare(a.Path, b.Path) })
	for i, got := range wrong {
		f, detail := state.find(got.Path), "is not the replay's"
		if f == nil {
			detail = "is in the cluster and not in the replay"
		} else if i < examplesPerKind {
			if content, err := cluster.File(head, got.Path); err == nil && xxhash.Sum64(content) == got.Hash {
				line, has, want := firstDifference(content, state.content(f))
				detail = fmt.Sprintf("has %.100q on line %d, and the replay gives %.100q", has, line, want)
			}
		}
		verdict.Add(KindState, "", "%q %s", got.Path, detail)
	}
	verdict.Checked.Files = len(files)
	reportMissing(state, found, verdict)
	return nil
}

// reportMissing names the model's files that are not among those found.
func reportMissing(state *model, found []*file, verdict *Verdict) {
	lacking := state.files
	for _, f := range found {
		if f != nil && !f.compared {
			f.compared, lacking = true, lacking-1
		}
	}
	if lacking == 0 {
		return
	}
	missing := slices.DeleteFunc(state.under(nil, ""), func(path string) bool { return state.find(path).compared })
	slices.Sort(missing)
	for _, path := range missing {
		verdict.Add(KindState, "", "%q is in the replay and not in the cluster", path)
	}
}

// firstDifference returns the first line, counted from 1, on which two unequal texts differ.
func firstDifference(a, b []byte) (line int, ofA, ofB []byte) {
	for line = 1; ; line++ {
		ofA, ofB = a[:endOfLine(a, 0)], b[:endOfLine(b, 0)]
		if !bytes.Equal(ofA, ofB) || len(a) == 0 {
			return line, ofA, ofB
		}
		a, b = a[len(ofA):], b[len(ofB):]
	}
}

func compareCounters(state *model, history *History, cluster Cluster, verdict *Verdict) error {
	before, err := cluster.Counters(history.Base)
	if err != nil {
		return err
	}
	after, err := cluster.Counters(history.Head)
	if err != nil {
		return err
	}
	for _, key := range keysOf(before, after, state.counters) {
		added := new(big.Int).Sub(orZero(after[key]), orZero(before[key]))
		if want := orZero(state.counters[key]); added.Cmp(want) != 0 {
			verdict.Add(KindState, "", "counter %q grew by %s, and in the replay by %s", key, added, want)
		}
	}
	return nil
}

func compareMailboxes(state *model, history *History, cluster Cluster, verdict *Verdict) error {
	for _, mailbox := range keysOf(state.messages) {
		before, err := cluster.Messages(history.Base, mailbox)
		if err != nil {
			return err
		}
		got, err := cluster.Messages(history.Head, mailbox)
		if err != nil {
			return err
		}
		if want := slices.Concat(before, state.messages[mailbox]); !slices.Equal(got, want) {
			same := 0
			for same < min(len(got), len(want)) && got[same] == want[same] {
				same++
			}
			verdict.Add(KindState, "", "mailbox %q has %d messages and the replay %d, and only the first %d agree", mailbox, len(got), len(want), same)
		}
	}
	return nil
}
