// Package trace reads, writes and generates workloads in the format agent-trace/1:
// a header that gives the initial workspace, then one agent run a line.
//
// A trace is UTF-8 JSON Lines in the format agent-trace/1. It is read through once before anything is loaded, and a
// mistake is reported with its line. A line may have up to 1 GiB.
//
//	{"format":"agent-trace/1","seed":1,"duration_ms":1000,"timeout_ms":5000,"tenants":[{"id":"red","weight":1}],
//	 "trees":[],"files":[{"path":"NEWS","text":""}],"merge":[{"path":"NEWS","rule":"append"}]}
//	{"id":"a","tenant":"red","at_ms":0,"steps":[{"op":"add","path":"n","by":1},{"op":"think","ms":100},
//	 {"op":"append","path":"NEWS","text":"a saw {sum}"}]}
//
// Those are two lines, wrapped to fit. The first line gives the initial workspace. A file holds text, then pad lines of
// filler: line j is the hex SHA-256 of <seed>:<path>:<j>. A tree {root, count, per_dir, text, pads} stands for the
// files <root>/<d/100>/<d>/<i>.txt, where d is i/per_dir, which take their pads in turn. A merge rule is append, lines
// or keys, and a path that ends in / covers all under it.
//
// Each later line is a run, in order of at_ms. It may have its own timeout_ms, and a label that only the report sees.
// An attempt starts with sum 0 and an empty digest. To observe a string is to replace digest with the hex SHA-256 of
// the two joined. {sum} and {digest} are replaced in path, to, key and text. A text's number is the integer of up to 18
// digits that is its first word, or else 0. A missing file or key is empty. To stop is to exit 0.
//
// Each step has an op, and the fields in braces:
//
//   - read, get {path, key}: Observe a file or a context value, and add its number to sum.
//   - list {path}: Observe a directory's sorted names, joined by newlines, and add their count to sum.
//   - scan {path}: read every file under a directory, in the order of their paths.
//   - search {path, text}: Ask the runtime which files under a directory have text as a line. Observe their sorted
//     paths, joined by newlines, and add their count to sum.
//   - think, burn {ms}: Sleep; use CPU time.
//   - set, stop_if {value; min, max}: Set sum; stop if it is within the bounds that are given.
//   - add {path, by}: read, then replace the first line with its number plus by.
//   - write, create {path, text, pad}: Replace a file, with filler tagged <run id>:<path>. create stops if it exists.
//   - delete, rename {path; to}: Stop if the file is missing or to exists.
//   - append {path, text}: Add a line.
//   - edit_line {path, line, text}: Replace a line, counted from 0, or stop if it is missing. {next} is the old line's
//     number plus 1.
//   - set_key {path, key, text}: Set the line key=text in a sorted file. {next} is the old value's number plus 1.
//   - incr, put, send {key, by; key, text; to, text}: Add to a counter; set a context value; send to a tenant's
//     mailbox.
//   - crash, hang {code}: Exit with that code; never finish.
//
// A read or a scan may have retry_paths. A rerun takes the first of them in place of path on its second attempt, the
// next on its third, and so on to the last.
package trace
