package agent

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
)

// ErrProtocol marks bytes that are not a frame, or a frame that is too large.
var ErrProtocol = errors.New("not the agent protocol")

// Fields read in steps of this size, so that a length which is only claimed allocates little.
const readStep = 1 << 20

// WriteFrame sends a list of byte strings: one line with their lengths in decimal, separated by
// spaces, and then the strings themselves with nothing between them.
func WriteFrame(w *bufio.Writer, fields [][]byte) error {
	header := w.AvailableBuffer()
	for i, field := range fields {
		if i > 0 {
			header = append(header, ' ')
		}
		header = strconv.AppendInt(header, int64(len(field)), 10)
	}
	// A bufio.Writer keeps its first error for Flush.
	_, _ = w.Write(append(header, '\n'))
	for _, field := range fields {
		_, _ = w.Write(field)
	}
	return w.Flush()
}

// ReadFrame reads what WriteFrame wrote. It refuses more than maxFields fields, or maxBytes bytes in all.
func ReadFrame(r *bufio.Reader, maxFields, maxBytes int) ([][]byte, error) {
	lengths, total, err := readLengths(r, maxFields, maxBytes)
	if err != nil {
		return nil, err
	}
	var payload []byte
	if total <= readStep {
		payload = make([]byte, total)
		_, err = io.ReadFull(r, payload)
	} else {
		var buffer bytes.Buffer
		_, err = io.CopyN(&buffer, r, int64(total))
		payload = buffer.Bytes()
	}
	if err != nil {
		return nil, err
	}
	fields := make([][]byte, len(lengths))
	for i, length := range lengths {
		fields[i], payload = payload[:length:length], payload[length:]
	}
	return fields, nil
}

func readLengths(r *bufio.Reader, maxFields, maxBytes int) (lengths []int, total int, err error) {
	const maxDigits = 12
	length, digits := 0, 0
	for {
		c, err := r.ReadByte()
		switch {
		case err != nil:
			return nil, 0, err
		case c >= '0' && c <= '9' && digits < maxDigits:
			length, digits = length*10+int(c-'0'), digits+1
			continue
		case digits == 0 || (c != ' ' && c != '\n'):
			return nil, 0, fmt.Errorf("%w: a frame starts with a line of lengths separated by spaces", ErrProtocol)
		}
		lengths, total = append(lengths, length), total+length
		if len(lengths) > maxFields || total > maxBytes {
			return nil, 0, fmt.Errorf("%w: a frame holds at most %d fields and %d bytes", ErrProtocol, maxFields, maxBytes)
		}
		if c == '\n' {
			return lengths, total, nil
		}
		length, digits = 0, 0
	}
}
