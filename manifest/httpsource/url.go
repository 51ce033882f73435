package httpsource

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// ParseURL parses a URL reference so that a request sends it as written. Like a
// browser, it escapes only what cannot be sent: url.Parse alone would respond to
// one such character by escaping the whole path anew, which turns %2F into "/".
// Its errors do not repeat the query, which may hold credentials.
func ParseURL(text string) (*url.URL, error) {
	var escaped strings.Builder
	isQuery := false
	for index := range len(text) {
		character := text[index]
		isQuery = isQuery || character == '?'
		isLonePercent := character == '%' && (index+2 >= len(text) || strings.Trim(text[index+1:index+3], "0123456789abcdefABCDEF") != "")
		if character <= ' ' || character > '~' || character == '"' || !isQuery && (isLonePercent || strings.IndexByte("<>\\^`{|}", character) >= 0) {
			fmt.Fprintf(&escaped, "%%%02X", character)
		} else {
			escaped.WriteByte(character)
		}
	}
	withoutFragment, _, _ := strings.Cut(escaped.String(), "#")
	parsed, err := url.Parse(withoutFragment)
	if err != nil {
		withoutQuery, _, _ := strings.Cut(text, "?")
		return nil, fmt.Errorf("URL %.200q: %w", withoutQuery, errors.Unwrap(err))
	}
	return parsed, nil
}

// ParseDirectoryURL parses an absolute http or https URL, and ends its path with "/".
func ParseDirectoryURL(text string) (*url.URL, error) {
	parsed, err := ParseURL(text)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		return nil, fmt.Errorf("%q is not an absolute http or https URL", DescribeURL(parsed))
	}
	if !strings.HasSuffix(parsed.EscapedPath(), "/") {
		parsed.Path, parsed.RawPath = parsed.Path+"/", parsed.EscapedPath()+"/"
	}
	return parsed, nil
}

// JoinPath returns the URL of the file path in directory, with the directory's query.
func JoinPath(directory *url.URL, path string) *url.URL {
	file := *directory
	file.Path, file.RawPath = directory.Path+path, directory.EscapedPath()+(&url.URL{Path: path}).EscapedPath()
	return &file
}

// DescribeURL returns target without its user and query, which may hold credentials.
func DescribeURL(target *url.URL) string {
	return (&url.URL{Scheme: target.Scheme, Host: target.Host, Path: target.Path, RawPath: target.RawPath}).String()
}
