package mirror

import (
	"errors"
	"net/url"
	"strings"
)

// An address is a repository's URL or path, which may have credentials. Only git is given all of it.
type address struct {
	whole, public string
	secrets       []string
}

func parseAddress(text string) (address, error) {
	a := address{whole: text, public: text}
	if text == "" || text[0] == '-' {
		return a, errors.New("the URL is empty, or begins with a dash")
	} else if !strings.Contains(text, "://") {
		return a, nil
	}
	parsed, err := url.Parse(text)
	isHTTP := err == nil && strings.HasPrefix(parsed.Scheme, "http")
	// An @ after the host's name means that the credentials had a character which ended them early.
	if err != nil || isHTTP && (parsed.RawQuery != "" || parsed.Fragment != "" || parsed.User == nil && strings.Contains(parsed.Path, "@")) {
		return a, errors.New("the URL is malformed: percent-encode any /, ?, #, % or @ in its credentials or path") // its error would quote them
	}
	if parsed.User == nil {
		return a, nil
	}
	_, rest, _ := strings.Cut(text, "://")
	authority, _, _ := strings.Cut(rest, "/")
	typed := authority[:strings.LastIndex(authority, "@")]
	password, hasPassword := parsed.User.Password()
	if _, typedPassword, _ := strings.Cut(typed, ":"); hasPassword {
		a.secrets = []string{typedPassword, password}
	}
	if isHTTP { // where a token may stand as the user's name
		a.secrets = append([]string{typed + "@", parsed.User.Username() + "@"}, a.secrets...)
		if password == "" {
			a.secrets = append(a.secrets, parsed.User.Username())
		}
	}
	parsed.User = nil
	a.public = parsed.String()
	return a, nil
}

// hide takes the credentials out of what git or the host has said.
func (a address) hide(text string) string {
	for _, secret := range a.secrets {
		if strings.Trim(secret, "@") != "" {
			text = strings.ReplaceAll(text, secret, "***")
		}
	}
	return text
}
