// Package localpath tells the path of a local file from the address of a remote one.
package localpath

import (
	"fmt"
	"regexp"
)

// remotePattern matches s3://bucket/path, file:///path and host:/path. A Windows drive has a single letter.
var remotePattern = regexp.MustCompile(`^\s*[^/\\]{2,}:/`)

// Check refuses a URL. The operating system would take s3://bucket/path for a path below
// the local directory "s3:", so a command would succeed without reaching the bucket.
func Check(path string) error {
	if remotePattern.MatchString(path) {
		return fmt.Errorf("%q is a URL or a remote address, expected the path of a local file or directory", path)
	}
	return nil
}
