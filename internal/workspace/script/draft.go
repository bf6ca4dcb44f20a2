package script

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/agent"
)

// A draft is a branch whose effects can be taken back. Until it is finished, it makes only rewrites of files that exist.
type draft struct {
	agent.Calls
	// originals has what each of those files held before.
	originals map[string][]byte
	// leftOut says that some other effect was asked for.
	finished, leftOut bool
}

// finish lets every later effect through. It returns errReplay if an earlier one was left out.
func (d *draft) finish() error {
	if d.finished = true; d.leftOut {
		return errReplay
	}
	return nil
}

// undo takes back all that was made before the draft was finished.
func (d *draft) undo() error {
	for _, path := range slices.Sorted(maps.Keys(d.originals)) {
		if err := d.Calls.WriteFile(path, d.originals[path]); err != nil {
			return err
		}
	}
	clear(d.originals)
	d.leftOut = false
	return nil
}

func (d *draft) whenFinished(effect func() error) error {
	if d.finished {
		return effect()
	}
	d.leftOut = true
	return nil
}

func (d *draft) WriteFile(path string, data []byte) error {
	if _, known := d.originals[path]; !known && !d.finished {
		files, err := d.ReadFiles([]string{path})
		if err != nil {
			return err
		}
		if !files[0].Found {
			d.leftOut = true
			return nil
		}
		d.originals[path] = slices.Clone(files[0].Data)
	}
	return d.Calls.WriteFile(path, data)
}

func (d *draft) Search(query agent.Query) ([]agent.Hit, error) { return search(d.Calls, query) }

func (d *draft) Remove(path string) error {
	return d.whenFinished(func() error { return d.Calls.Remove(path) })
}

func (d *draft) Rename(from, to string) error {
	return d.whenFinished(func() error { return d.Calls.Rename(from, to) })
}

func (d *draft) Append(path string, data []byte) error {
	return d.whenFinished(func() error { return d.Calls.Append(path, data) })
}

func (d *draft) SetLine(path string, number int, text string) error {
	return d.whenFinished(func() error { return d.Calls.SetLine(path, number, text) })
}

func (d *draft) SetEntry(path, key, value string) error {
	return d.whenFinished(func() error { return d.Calls.SetEntry(path, key, value) })
}

func (d *draft) CounterAdd(key string, amount int64) error {
	return d.whenFinished(func() error { return d.Calls.CounterAdd(key, amount) })
}

func (d *draft) ContextPut(key string, value []byte) error {
	return d.whenFinished(func() error { return d.Calls.ContextPut(key, value) })
}

func (d *draft) Send(mailbox string, message []byte) error {
	return d.whenFinished(func() error { return d.Calls.Send(mailbox, message) })
}
