// Package gitmessage builds commit messages whose trailers stay trailers. Git and its hosts read those only from
// a message's last paragraph.
package gitmessage

import (
	"slices"
	"strings"
)

// Split returns a message's text, and the lines of its last paragraph if git takes them for trailers.
func Split(message string) (text, trailers string) {
	message = strings.TrimSpace(message)
	at := strings.LastIndex(message, "\n\n")
	if at < 0 || !isTrailerBlock(message[at+2:]) { // a subject is never one
		return message, ""
	}
	return strings.TrimSpace(message[:at]), message[at+2:]
}

// isTrailerBlock follows git-interpret-trailers(1): all trailers, or a quarter with one that git itself writes.
func isTrailerBlock(paragraph string) bool {
	trailers, others, gitsOwn := 0, 0, false
	for line := range strings.SplitSeq(paragraph, "\n") {
		key, _, hasColon := strings.Cut(line, ":")
		switch key = strings.TrimRight(key, " \t"); {
		case strings.HasPrefix(line, "Signed-off-by: ") || strings.HasPrefix(line, "(cherry picked from commit "):
			trailers, gitsOwn = trailers+1, true
		case hasColon && key != "" && !strings.ContainsFunc(key, isNotInKey):
			trailers++
		case trailers == 0 || !strings.HasPrefix(line, " ") && !strings.HasPrefix(line, "\t"): // which goes on with a trailer
			others++
		}
	}
	return others == 0 || gitsOwn && 3*trailers >= others
}

func isNotInKey(r rune) bool {
	return r != '-' && (r < '0' || r > '9') && (r < 'a' || r > 'z') && (r < 'A' || r > 'Z')
}

// WithTrailers adds some lines to a message's trailers.
func WithTrailers(message, lines string) string {
	text, trailers := Split(message)
	if trailers != "" {
		trailers += "\n"
	}
	return text + "\n\n" + trailers + lines
}

// Join makes one message of several commits'. It ends with the trailers of all, and names any other authors than the first.
func Join(messages, authors []string) string {
	var texts, blocks []string
	add := func(block string) {
		if block != "" && !slices.ContainsFunc(blocks, func(earlier string) bool { return strings.Contains("\n"+earlier+"\n", "\n"+block+"\n") }) {
			blocks = append(blocks, block)
		}
	}
	for _, message := range messages {
		text, trailers := Split(message)
		texts = append(texts, text)
		add(trailers)
	}
	for _, author := range authors[min(1, len(authors)):] {
		add("Co-authored-by: " + author)
	}
	if len(blocks) > 0 {
		texts = append(texts, strings.Join(blocks, "\n"))
	}
	return strings.Join(texts, "\n\n")
}
