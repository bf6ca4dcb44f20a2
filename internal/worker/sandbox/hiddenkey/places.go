package hiddenkey

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
)

// Where a key may stand, with \x00 for the key. With room for padding, an agent could choose where a host that shortens
// or wraps its echoes cuts the key, and a part without the head is not masked.
var (
	inValue = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^([\w-]{1,16} )?(\w{1,16}=)?\x00$`) })
	inBasic = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^([^\x00]{0,64}:\x00|\x00:[^\x00]{0,16}|\x00:\x00)$`)
	})
)

// putIn replaces the keys' placeholders in headers. It returns the Basic credentials that it made.
func putIn(header http.Header, keys []*api.HiddenKey) (encoded []string, err error) {
	var toValues, toMarks []string
	for _, key := range keys {
		placeholder := secrets.Placeholder(key.Name)
		toValues, toMarks = append(toValues, placeholder, key.Value), append(toMarks, placeholder, "\x00")
	}
	fill, mark := strings.NewReplacer(toValues...).Replace, strings.NewReplacer(toMarks...).Replace
	for name, values := range header {
		for _, value := range values {
			text, place := value, inValue
			scheme, credentials, _ := strings.Cut(value, " ")
			plain, err := base64.StdEncoding.DecodeString(strings.TrimSpace(credentials))
			isBasic := err == nil && strings.EqualFold(scheme, "Basic")
			if isBasic {
				text, place = string(plain), inBasic
			}
			switch marked := mark(text); {
			case marked == text:
			case len(values) > 1 || !place().MatchString(marked): // a host joins the values
				return nil, fmt.Errorf("a hidden key must be the only value of the header %s, after at most a short scheme and NAME=, "+
					"or else a Basic user or password", name)
			case isBasic:
				credentials = base64.StdEncoding.EncodeToString([]byte(fill(text)))
				values[0], encoded = scheme+" "+credentials, append(encoded, credentials)
			default:
				values[0] = fill(text)
			}
		}
	}
	return encoded, nil
}
