// Package bucket mirrors an archive into S3-compatible storage, and downloads it again.
//
// Every object is written once, and its content is encrypted to the recovery key. The keys below a prefix are:
//
//	index/SEQUENCE  a signed record that names the hash of the record before it
//	data/HASH       a part of one file of the archive
//	keys/SEQUENCE   a signed record with the cluster's configuration and keys
//
// A checkpoint is an index record that lists every file of one state of the archive. A tail is an index record
// that adds only the entries and notes of the last seconds. Large files therefore delay no entry, and an object
// that has an erased text or an expired entry is deleted once a checkpoint no longer needs it.
// See journal/decisions/off-site-backup.md.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/novellastream/chunkpay/internal/base/retry"
)

const (
	urlScheme = "s3://"
	// responseTimeout detects a store that hangs, and transferTimeout a transfer that stalls.
	responseTimeout, transferTimeout = 15 * time.Second, 5 * time.Minute
	// maxObjectSize bounds the memory for an object that someone else has written.
	maxObjectSize = 1 << 30
)

// bodyRetries repeats a download whose body has failed, which the client does not.
var bodyRetries = retry.Policy{InitialDelay: 200 * time.Millisecond, MaxDelay: time.Second, Timeout: retry.NoTimeout, MaxAttempts: 4}

var (
	// ErrMissing is the error of [Store.Get] for a key that does not exist.
	ErrMissing = errors.New("the object is missing")
	// ErrExists is the error of [Store.Create] for a key that exists.
	ErrExists = errors.New("the object exists")
)

// Store holds the objects below one prefix of a bucket. Its methods are safe for concurrent use.
type Store interface {
	// Put stores an object whose key depends on its content, so that a repeat changes nothing.
	Put(ctx context.Context, key string, content []byte) error
	// Create stores an object unless its key exists.
	Create(ctx context.Context, key string, content []byte) error
	Get(ctx context.Context, key string) ([]byte, error)
	// List returns the size of each object whose key starts with prefix.
	List(ctx context.Context, prefix string) (map[string]int64, error)
	Delete(ctx context.Context, keys []string) error
	// FormatURL returns the name of an object for messages.
	FormatURL(key string) string
	// CountRequests returns the number of requests so far.
	CountRequests() int64
}

// IsURL reports whether location names a bucket, and not a directory.
func IsURL(location string) bool { return strings.HasPrefix(strings.ToLower(location), urlScheme) }

type s3Store struct {
	client         minio.Core
	bucket, prefix string
	transport      countingTransport
}

type countingTransport struct {
	http.RoundTripper
	requestCount atomic.Int64
}

func (t *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.requestCount.Add(1)
	return t.RoundTripper.RoundTrip(request)
}

// OpenStore returns the store at location, which is s3://BUCKET/PREFIX. It reads the endpoint, the
// region and the credentials from the AWS_* variables, and sends no request.
func OpenStore(location string) (Store, error) {
	s := new(s3Store)
	if IsURL(location) {
		s.bucket, s.prefix, _ = strings.Cut(location[len(urlScheme):], "/")
	}
	if s3utils.CheckValidBucketName(s.bucket) != nil {
		return nil, fmt.Errorf("location is %q, expected s3://BUCKET/PREFIX", location)
	}
	if s.prefix = strings.Trim(s.prefix, "/"); s.prefix != "" {
		s.prefix += "/"
	}
	endpointText := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(strings.TrimRight(endpointText, "/"))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Path != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected https://HOST or http://HOST, with an optional port", endpointText)
	}
	secrets := credentials.NewEnvAWS()
	if value, err := secrets.GetWithContext(nil); err != nil || value.SignerType.IsAnonymous() {
		return nil, fmt.Errorf("%s needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", location)
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = responseTimeout
	s.transport.RoundTripper = transport
	s.client.Client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: secrets, Secure: isSecure, Transport: &s.transport, MaxRetries: 6,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint %s: %w", endpointText, err)
	}
	return s, nil
}

func (s *s3Store) FormatURL(key string) string {
	return strings.TrimSuffix(urlScheme+s.bucket+"/"+s.prefix+key, "/")
}

func (s *s3Store) CountRequests() int64 { return s.transport.requestCount.Load() }

func (s *s3Store) describeFailure(action, key string, err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = ErrMissing
	case minio.PreconditionFailed:
		err = ErrExists
	}
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", action, s.FormatURL(key), err)
}

func (s *s3Store) Put(ctx context.Context, key string, content []byte) error {
	return s.putObject(ctx, key, content, minio.PutObjectOptions{})
}

func (s *s3Store) Create(ctx context.Context, key string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return s.putObject(ctx, key, content, options)
}

func (s *s3Store) putObject(ctx context.Context, key string, content []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	// The signature covers the hash, so the store refuses content that was damaged on its way.
	options.DisableContentSha256 = true
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+key, bytes.NewReader(content), int64(len(content)), "", hashContent(content), options)
	return s.describeFailure("write", key, err)
}

func (s *s3Store) Get(ctx context.Context, key string) ([]byte, error) {
	content, err := retry.Do(ctx, bodyRetries, func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, transferTimeout)
		defer cancel()
		body, _, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+key, minio.GetObjectOptions{})
		if err != nil {
			return nil, retry.Permanent(err)
		}
		defer body.Close()
		return io.ReadAll(io.LimitReader(body, maxObjectSize))
	})
	return content, s.describeFailure("read", key, err)
}

func (s *s3Store) List(ctx context.Context, prefix string) (map[string]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	sizes := map[string]int64{}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + prefix}) {
		if object.Err != nil {
			return nil, s.describeFailure("list", prefix, object.Err)
		}
		sizes[strings.TrimPrefix(object.Key, s.prefix)] = object.Size
	}
	// The iterator ends without an error when ctx does.
	return sizes, s.describeFailure("list", prefix, ctx.Err())
}

func (s *s3Store) Delete(ctx context.Context, keys []string) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	var objects []minio.ObjectInfo
	for _, key := range keys {
		objects = append(objects, minio.ObjectInfo{Key: s.prefix + key})
	}
	results, err := s.client.RemoveObjectsWithIter(ctx, s.bucket, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return s.describeFailure("delete from", "", err)
	}
	for result := range results {
		if result.Err != nil {
			return s.describeFailure("delete", strings.TrimPrefix(result.ObjectName, s.prefix), result.Err)
		}
	}
	return s.describeFailure("delete from", "", ctx.Err())
}
