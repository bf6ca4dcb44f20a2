package searchshim

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/branchyard/branchyard/agent"
)

// statNames are in the order of an "end" message. Every time is given as zero.
var statNames = [...]string{"searches", "searches_with_match", "bytes_searched", "bytes_printed", "matched_lines", "matches"}

type stats [len(statNames)]int64

// printJSON writes the hits as rg --json does, and returns the exit code.
func (r *ripgrep) printJSON(hits []agent.Hit) (int, error) {
	var total stats
	for i := range hits {
		var file stats
		if hit := &hits[i]; hit.Kind == agent.HitUndecided {
			output, err := r.decide(hit.Path)
			if err != nil {
				return 0, err
			}
			summary := bytes.LastIndexByte(bytes.TrimSuffix(output, []byte{'\n'}), '\n') + 1
			r.out.Write(output[:summary])
			file = parseStats(string(output[summary:]))
		} else {
			r.found, file = true, r.printFileJSON(hit)
		}
		for i := range total {
			total[i] += file[i]
		}
	}
	const noTime = `{"human":"0.000000s","nanos":0,"secs":0}`
	fmt.Fprintf(&r.out, `{"data":{"elapsed_total":%s,"stats":{"bytes_printed":%d,"bytes_searched":%d,"elapsed":%[1]s,"matched_lines":%[4]d,`+
		`"matches":%d,"searches":%d,"searches_with_match":%d}},"type":"summary"}`+"\n", noTime, total[3], total[2], total[4], total[5], total[0], total[1])
	return r.exitCode(), nil
}

func parseStats(summary string) (parsed stats) {
	for i, name := range statNames {
		_, rest, _ := strings.Cut(summary, `"`+name+`":`)
		parsed[i], _ = strconv.ParseInt(rest[:max(0, strings.IndexAny(rest, ",}"))], 10, 64)
	}
	return parsed
}

func (r *ripgrep) printFileJSON(hit *agent.Hit) stats {
	start, path := r.out.Len(), jsonData([]byte(hit.Path))
	fmt.Fprintf(&r.out, `{"type":"begin","data":{"path":%s}}`+"\n", path)
	var lines, matches int64
	for _, line := range hit.Lines {
		kind, number := "context", "null"
		var submatches []string
		if line.Match {
			kind, lines = "match", lines+1
			for _, span := range r.spans.FindAllIndex(bytes.TrimSuffix(line.Text, []byte{'\n'}), -1) {
				submatches = append(submatches, fmt.Sprintf(`{"match":%s,"start":%d,"end":%d}`, jsonData(line.Text[span[0]:span[1]]), span[0], span[1]))
			}
		}
		if matches += int64(len(submatches)); r.numbered {
			number = strconv.FormatInt(line.Number, 10)
		}
		fmt.Fprintf(&r.out, `{"type":"%s","data":{"path":%s,"lines":%s,"line_number":%s,"absolute_offset":%d,"submatches":[%s]}}`+"\n",
			kind, path, jsonData(line.Text), number, line.Offset, strings.Join(submatches, ","))
	}
	file := stats{1, 1, hit.Size, int64(r.out.Len() - start), lines, matches}
	fmt.Fprintf(&r.out, `{"type":"end","data":{"path":%s,"binary_offset":null,"stats":{"elapsed":{"secs":0,"nanos":0,"human":"0.000000s"}`, path)
	for i, name := range statNames {
		fmt.Fprintf(&r.out, `,"%s":%d`, name, file[i])
	}
	r.out.WriteString("}}}\n")
	return file
}

// jsonData escapes no more than rg does, which is less than package json.
func jsonData(data []byte) string {
	if !utf8.Valid(data) {
		return `{"bytes":"` + base64.StdEncoding.EncodeToString(data) + `"}`
	}
	text := []byte(`{"text":"`)
	for _, c := range data {
		if i := strings.IndexByte("\"\\\b\f\n\r\t", c); i >= 0 {
			text = append(text, '\\', `"\bfnrt`[i])
		} else if c < ' ' {
			text = fmt.Appendf(text, `\u%04x`, c)
		} else {
			text = append(text, c)
		}
	}
	return string(text) + `"}`
}
