package hiddenkey

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"html"
	"net/url"
	"slices"
	"strings"
)

// forms are the texts to mask in any case, and are kept in lower case. They are never changed in place.
type forms [][]byte

func (f forms) with(texts ...string) forms {
	f = slices.Clip(f)
	for _, text := range texts {
		if added := lowered([]byte(text)); !slices.ContainsFunc(f, func(form []byte) bool { return bytes.Equal(form, added) }) {
			f = append(f, added)
		}
	}
	return f
}

// echoesOf returns a key as servers commonly write what they were sent: as it is, in JSON, HTML or a URL,
// in hexadecimal, or within base64.
func echoesOf(key string) []string {
	quoted, _ := json.Marshal(key) // any string can be
	inJSON, escaped := string(quoted[1:len(quoted)-1]), strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(key)
	return slices.Concat([]string{
		key, inJSON, escaped, strings.ReplaceAll(escaped, "/", `\/`),
		url.QueryEscape(key), url.PathEscape(key), html.EscapeString(key), hex.EncodeToString([]byte(key)),
	}, withSignsEscaped(key), withinBase64(key))
}

// basicEchoesOf returns the further echoes of a key that a host was sent within Basic credentials.
func basicEchoesOf(key string) (echoes []string) {
	for _, sent := range withinBase64(key) {
		echoes = append(echoes, echoesOf(sent)...)
	}
	return echoes
}

// withSignsEscaped serves encoders that differ in which signs they leave alone. It makes every choice among the signs that
// are usual in keys, and takes the others together.
func withSignsEscaped(key string) (echoes []string) {
	choices := []string{""}
	for _, signs := range []string{"/", "+", "=", "~", " !\"#$%&'()*,:;<>?@[\\]^`{|}"} {
		if strings.ContainsAny(key, signs) {
			for _, chosen := range choices {
				choices = append(choices, chosen+signs)
			}
		}
	}
	for _, format := range []string{"%%%02x", `\u%04x`, "&#%d;", "&#x%X;"} {
		for _, chosen := range choices[1:] {
			var pairs []string
			for _, sign := range chosen {
				pairs = append(pairs, string(sign), fmt.Sprintf(format, sign))
			}
			echoes = append(echoes, strings.NewReplacer(pairs...).Replace(key))
		}
	}
	return echoes
}

// withinBase64 returns the letters that a text gives at each alignment. Those at each end also depend on its neighbours.
func withinBase64(text string) (echoes []string) {
	const shortest = 8 // fewer letters could be anything
	for before := range 3 {
		if from, to := (8*before+5)/6, 8*(before+len(text))/6; to-from >= shortest {
			shifted := append(make([]byte, before), text...)
			echoes = append(echoes, base64.StdEncoding.EncodeToString(shifted)[from:to], base64.URLEncoding.EncodeToString(shifted)[from:to])
		}
	}
	return slices.Compact(echoes)
}
