// Package bucket keeps named objects in a folder or in S3.
//
// It uses the AWS SDK's S3 client alone. A general library, or the SDK's search for credentials, would slow the start of
// every command: see journal/a-continuous-archive.md.
package bucket

import (
	"context"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
)

// A Bucket holds objects, whose names have slashes as paths do. It is safe for concurrent use, even by several processes.
type Bucket interface {
	// Put replaces an object whole or not at all. Once it has returned, the object survives a loss of power.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the last names of what lies directly in a folder, which is "" or ends with a slash. Folders have one too.
	List(ctx context.Context, folder string) ([]string, error)
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
	// String returns the URL, without its options.
	String() string
}

// Open makes no call, and creates nothing.
func Open(address string) (Bucket, error) {
	parsed, err := url.Parse(address)
	switch {
	case err != nil:
		return nil, err
	case parsed.User != nil:
		return nil, fmt.Errorf("%s has a user or a password: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead", parsed.Redacted())
	case parsed.Scheme == "s3" && parsed.Host != "":
		return openS3(parsed)
	case parsed.Scheme == "file" && parsed.Host == "" && filepath.IsAbs(parsed.Path) && !strings.ContainsAny(address, "?#"):
		return folder(filepath.Clean(parsed.Path)), nil
	}
	return nil, fmt.Errorf("%q is not an archive's URL: give file:///ABSOLUTE/FOLDER or s3://BUCKET/PREFIX", address)
}
