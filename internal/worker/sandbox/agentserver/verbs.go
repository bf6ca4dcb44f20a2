package agentserver

import (
	"fmt"
	"strconv"

	"github.com/branchyard/branchyard/agent"
)

// fields are the parts of a frame.
type fields = [][]byte

const anyNumber = -1

var verbs = map[string]struct {
	arguments int
	call      func(b Branch, f fields) (fields, error)
}{
	"read": {1, func(b Branch, f fields) (fields, error) {
		data, err := b.ReadFile(string(f[0]))
		return fields{data}, err
	}},
	"read_many": {anyNumber, func(b Branch, f fields) (fields, error) {
		paths := make([]string, len(f))
		for i := range f {
			paths[i] = string(f[i])
		}
		files, err := b.ReadFiles(paths)
		return each(files, func(file agent.File) fields { return fields{flag(file.Found), file.Data} }), err
	}},
	"stat": {1, func(b Branch, f fields) (fields, error) {
		info, err := b.Stat(string(f[0]))
		return fields{decimal(int64(info.Mode)), decimal(info.Size), decimal(info.MtimeNs)}, err
	}},
	"list": {1, func(b Branch, f fields) (fields, error) {
		entries, err := b.List(string(f[0]))
		return each(entries, func(entry agent.DirEntry) fields { return fields{[]byte(entry.Name), flag(entry.Dir)} }), err
	}},
	"write":  {2, func(b Branch, f fields) (fields, error) { return nil, b.WriteFile(string(f[0]), f[1]) }},
	"remove": {1, func(b Branch, f fields) (fields, error) { return nil, b.Remove(string(f[0])) }},
	"rename": {2, func(b Branch, f fields) (fields, error) { return nil, b.Rename(string(f[0]), string(f[1])) }},

	"append":       {2, func(b Branch, f fields) (fields, error) { return nil, b.Append(string(f[0]), f[1]) }},
	"append_lines": {2, func(b Branch, f fields) (fields, error) { return nil, b.AppendLines(string(f[0]), f[1]) }},
	"line": {2, numbered(func(b Branch, f fields, number int64) (fields, error) {
		return optional(b.Line(string(f[0]), int(number)))
	})},
	"set_line": {3, numbered(func(b Branch, f fields, number int64) (fields, error) {
		return nil, b.SetLine(string(f[0]), int(number), string(f[2]))
	})},
	"entry": {2, func(b Branch, f fields) (fields, error) { return optional(b.Entry(string(f[0]), string(f[1]))) }},
	"set_entry": {3, func(b Branch, f fields) (fields, error) {
		return nil, b.SetEntry(string(f[0]), string(f[1]), string(f[2]))
	}},
	"edit": {2, func(b Branch, f fields) (fields, error) { return nil, b.EditFile(string(f[0]), f[1]) }},

	"counter_add": {2, numbered(func(b Branch, f fields, amount int64) (fields, error) {
		return nil, b.CounterAdd(string(f[0]), amount)
	})},
	"counter_get": {1, func(b Branch, f fields) (fields, error) {
		value, err := b.CounterGet(string(f[0]))
		return fields{[]byte(value)}, err
	}},

	"context_get":    {1, func(b Branch, f fields) (fields, error) { return optional(b.ContextGet(string(f[0]))) }},
	"context_put":    {2, func(b Branch, f fields) (fields, error) { return nil, b.ContextPut(string(f[0]), f[1]) }},
	"context_delete": {1, func(b Branch, f fields) (fields, error) { return nil, b.ContextDelete(string(f[0])) }},
	"context_list": {1, func(b Branch, f fields) (fields, error) {
		pairs, err := b.ContextList(string(f[0]))
		return each(pairs, func(pair agent.Pair) fields { return fields{[]byte(pair.Key), pair.Value} }), err
	}},

	"send":     {2, func(b Branch, f fields) (fields, error) { return nil, b.Send(string(f[0]), f[1]) }},
	"messages": {1, func(b Branch, f fields) (fields, error) { return b.Messages(string(f[0])) }},

	"expect_repair": {0, func(b Branch, _ fields) (fields, error) { return nil, b.ExpectRepair() }},
	submitVerb:      {0, func(b Branch, _ fields) (fields, error) { return staleFields(b.Submit()) }},
	"stale":         {0, func(b Branch, _ fields) (fields, error) { return staleFields(b.Stale()) }},
	restartVerb: {0, func(b Branch, _ fields) (fields, error) {
		restarted, err := b.SubmitOrRestart()
		return optional("restarted", restarted, err)
	}},

	"refresh":           {0, func(b Branch, _ fields) (fields, error) { return deliveryFields(b.DeliverRefresh()) }},
	"submit_or_refresh": {0, func(b Branch, _ fields) (fields, error) { return deliveryFields(b.DeliverSubmitOrRefresh()) }},
	"submit_or_mend":    {0, func(b Branch, _ fields) (fields, error) { return mendFields(b.DeliverSubmitOrMend()) }},
	"last_refresh":      {0, func(b Branch, _ fields) (fields, error) { return deliveryFields(b.LastDelivery()) }},
	acknowledgeVerb: {1, func(b Branch, f fields) (fields, error) {
		serial, err := parseSerial(f[0])
		if err != nil {
			return nil, err
		}
		return nil, b.Acknowledge(serial)
	}},
}

const submitVerb, restartVerb, acknowledgeVerb = "submit", "submit_or_restart", "acknowledge"

func parseSerial(field []byte) (uint64, error) {
	serial, err := strconv.ParseUint(string(field), 10, 64)
	if err != nil {
		return 0, invalid(fmt.Errorf("%.40q is not the serial of a refresh", field))
	}
	return serial, nil
}

// numbered parses a call's second argument.
func numbered(call func(Branch, fields, int64) (fields, error)) func(Branch, fields) (fields, error) {
	return func(b Branch, f fields) (fields, error) {
		number, err := strconv.ParseInt(string(f[1]), 10, 64)
		if err != nil {
			return nil, invalid(fmt.Errorf("%.40q is not a 64-bit integer", f[1]))
		}
		return call(b, f, number)
	}
}

func optional[T string | []byte](value T, found bool, err error) (fields, error) {
	if !found {
		return nil, err
	}
	return fields{[]byte(value)}, err
}

func each[T any](items []T, encode func(T) fields) (all fields) {
	for _, item := range items {
		all = append(all, encode(item)...)
	}
	return all
}

func staleFields(stale []agent.Stale, err error) (fields, error) {
	return each(stale, encodeStale), err
}

func encodeStale(s agent.Stale) fields {
	return fields{[]byte(s.Path), decimal(int64(s.Version)), []byte(s.Run), []byte(s.Diff)}
}

// deliveryFields puts the serial and the summary first. There are no fields if nothing is stale.
func deliveryFields(delivery agent.Delivery, err error) (fields, error) {
	if len(delivery.Stale) == 0 {
		return nil, err
	}
	header := fields{decimal(int64(delivery.Serial)), []byte(agent.Summarize(delivery.Stale, agent.SummarySize))}
	records := each(delivery.Stale, func(s agent.Stale) fields {
		return append(encodeStale(s), flag(s.Dropped), []byte(s.OwnDiff))
	})
	return append(header, records...), err
}

// mendFields puts five fields about the failed check before a delivery's. They are empty if none failed.
func mendFields(failed *agent.FailedCheck, delivery agent.Delivery, err error) (fields, error) {
	refreshed, err := deliveryFields(delivery, err)
	if failed != nil {
		about := fields{[]byte(failed.Report()), []byte(failed.Name), []byte(failed.Command), decimal(int64(failed.ExitCode)), []byte(failed.Output)}
		return append(about, refreshed...), err
	} else if len(refreshed) == 0 {
		return nil, err
	}
	return append(make(fields, 5), refreshed...), err
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

func flag(set bool) []byte {
	if set {
		return []byte("1")
	}
	return []byte("0")
}
