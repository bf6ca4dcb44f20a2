package cli

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/branchyard/branchyard/api"
)

// WantsJSON reports whether --json was given.
func WantsJSON(command *cobra.Command) bool {
	wanted, _ := command.Flags().GetBool("json") // the root defines it
	return wanted
}

// Report prints value as one line of JSON if that was asked for, and otherwise calls text, whose tabs are aligned.
func Report(command *cobra.Command, value any, text func(out io.Writer)) error {
	if WantsJSON(command) {
		return PrintJSON(command, value)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	text(table)
	return table.Flush()
}

// PrintJSON prints value on one line.
func PrintJSON(command *cobra.Command, value any) error {
	if message, isMessage := value.(proto.Message); isMessage {
		value = Fields(message)
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// Fields is a message as scripts expect it, which differs from protobuf's JSON: numbers are numbers, and
// zero values and empty lists are present. Bytes are hex.
func Fields(message proto.Message) map[string]any {
	reflected, object := message.ProtoReflect(), map[string]any{}
	all := reflected.Descriptor().Fields()
	for i := range all.Len() {
		field := all.Get(i)
		switch value := reflected.Get(field); {
		case field.IsList():
			items := make([]any, value.List().Len())
			for j := range items {
				items[j] = plain(value.List().Get(j))
			}
			object[string(field.Name())] = items
		case !field.HasPresence() || reflected.Has(field):
			object[string(field.Name())] = plain(value)
		}
	}
	if receipt, isReceipt := message.(*api.Receipt); isReceipt {
		if receipt.Outcome != api.Committed {
			delete(object, "version")
		}
		if split := receipt.Split(); split != nil {
			object["split"] = split
		}
	}
	return object
}

func plain(value protoreflect.Value) any {
	switch typed := value.Interface().(type) {
	case protoreflect.Message:
		return Fields(typed.Interface())
	case []byte:
		return hex.EncodeToString(typed)
	default:
		return typed
	}
}

// listOf returns one list of a message as an object, which has "incomplete" only if that is so.
func listOf(message proto.Message, name string, incomplete bool) map[string]any {
	object := map[string]any{name: Fields(message)[name]}
	if incomplete {
		object["incomplete"] = true
	}
	return object
}

// Note says on standard error what a command's result leaves out.
func Note(command *cobra.Command, format string, arguments ...any) {
	command.PrintErrf("branchyard: "+format+"\n", arguments...)
}

// withContent adds bytes to a JSON object: under name if they are UTF-8, and otherwise under name_base64.
func withContent(object map[string]any, name string, content []byte) map[string]any {
	if utf8.Valid(content) {
		object[name] = string(content)
	} else {
		object[name+"_base64"] = content
	}
	return object
}

// Inert quotes text that could move a terminal's cursor or pass for another row.
func Inert(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// Row prints one line of a table.
func Row(out io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = Inert(fmt.Sprint(cell))
	}
	fmt.Fprintln(out, strings.Join(texts, "\t"))
}

func age(unixNs int64) time.Duration { return time.Since(time.Unix(0, unixNs)).Round(time.Second) }

// Count puts a number before a noun, in the singular or the plural.
func Count[N int | uint32 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
