package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

// If the second reply overtook the push, a program could write to the file first, and the push would undo that.
func TestNoReplyAboutAFileOvertakesItsPush(t *testing.T) {
	for _, second := range []string{"lookup", "getattr", "setattr"} {
		var ends [2]int
		if err := syscall.Pipe(ends[:]); err != nil {
			t.Fatal(err)
		}
		d, err := Open(ends[0], Options{Charge: func(time.Duration) {}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(d.Close)
		d.KeepTop(ends[1])
		m := d.Serve(branchtest.New(t, map[string]string{"f": "content"}).Branch(branch.Options{}))
		t.Cleanup(m.Close)
		_, _ = m.fs.Stat("f") // so that the lookup is not postponed

		d.kernel.between(func() {
			root := &fuse.InHeader{NodeId: m.nodes.root.kernelID()}
			var entry fuse.EntryOut
			m.window.sawRead()
			d.Lookup(nil, root, "f", &entry)
			file := fuse.InHeader{NodeId: entry.NodeId}
			d.GetAttr(nil, &fuse.GetAttrIn{InHeader: file}, &fuse.AttrOut{})
			if string(d.kernel.reply.push[1]) != "content" {
				t.Fatal("nothing was pushed")
			}

			// The one sender never gets a processor.
			s := &d.kernel.senders
			s.queue, s.backlog = make(chan queuedReply, 1), 1
			s.running.Store(1)
			s.send(-1, reply{push: d.kernel.reply.push, message: parts{encodeMessage(0, struct{}{}, 0)}})
			if len(s.queue) != 1 {
				t.Fatal("the reply was not left to the sender")
			}
			switch second {
			case "lookup":
				d.Lookup(nil, root, "f", &entry)
			case "getattr":
				d.GetAttr(nil, &fuse.GetAttrIn{InHeader: file}, &fuse.AttrOut{})
			case "setattr":
				d.SetAttr(nil, &fuse.SetAttrIn{SetAttrInCommon: fuse.SetAttrInCommon{InHeader: file}}, &fuse.AttrOut{})
			}
			if len(s.queue) != 0 {
				t.Errorf("a %s was handled before the push was sent", second)
			}
		})
	}
}
