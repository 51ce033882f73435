package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/test/s3server"
)

var errOutage = errors.New("injected outage")

// memoryStore is a Store whose requests can fail before or after their effect.
type memoryStore struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// beforeRequest and afterRequest, if set, are called without the mutex, and their errors are returned.
	beforeRequest, afterRequest func(method, key string) error
}

func newMemoryStore() *memoryStore { return &memoryStore{objects: map[string][]byte{}} }

func (s *memoryStore) clone() *memoryStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &memoryStore{objects: maps.Clone(s.objects)}
}

func (s *memoryStore) runRequest(method, key string, apply func() error) error {
	if s.beforeRequest != nil {
		if err := s.beforeRequest(method, key); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	err := apply()
	s.mutex.Unlock()
	if err == nil && s.afterRequest != nil {
		return s.afterRequest(method, key)
	}
	return err
}

func (s *memoryStore) Put(_ context.Context, key string, content []byte) error {
	return s.runRequest("put", key, func() error {
		s.objects[key] = content
		return nil
	})
}

func (s *memoryStore) Create(_ context.Context, key string, content []byte) error {
	return s.runRequest("create", key, func() error {
		if _, exists := s.objects[key]; exists {
			return ErrExists
		}
		s.objects[key] = content
		return nil
	})
}

func (s *memoryStore) Get(_ context.Context, key string) (content []byte, _ error) {
	err := s.runRequest("get", key, func() error {
		var exists bool
		if content, exists = s.objects[key]; !exists {
			return ErrMissing
		}
		return nil
	})
	return content, err
}

func (s *memoryStore) List(_ context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, s.runRequest("list", prefix, func() error {
		for key, content := range s.objects {
			if strings.HasPrefix(key, prefix) {
				sizes[key] = int64(len(content))
			}
		}
		return nil
	})
}

func (s *memoryStore) Delete(_ context.Context, keys []string) error {
	for _, key := range keys {
		err := s.runRequest("delete", key, func() error {
			delete(s.objects, key)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *memoryStore) FormatURL(key string) string { return "s3://memory/" + key }

func (s *memoryStore) CountRequests() int64 { return 0 }

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

// checkStoreContract checks all that the mirror assumes of a store.
func checkStoreContract(t *testing.T, store Store) {
	ctx, content := t.Context(), bytes.Repeat([]byte("content"), 1<<20)
	_, err := store.Get(ctx, "index/1")
	testutil.RequireEqual(t, "a missing object is ErrMissing", errors.Is(err, ErrMissing), true)
	testutil.RequireNoError(t, store.Create(ctx, "index/1", content))
	testutil.RequireEqual(t, "a second Create is ErrExists", errors.Is(store.Create(ctx, "index/1", []byte("other")), ErrExists), true)
	testutil.RequireEqual(t, "the first content stays", bytes.Equal(testutil.Must(store.Get(ctx, "index/1")), content), true)

	// One page of a listing, and one request to delete, has 1,000 keys.
	expectedSizes := map[string]int64{}
	for number := range 1010 {
		key := fmt.Sprint("data/", number)
		expectedSizes[key] = int64(number + 1)
		testutil.RequireNoError(t, store.Put(ctx, key, content[:number+1]))
	}
	testutil.RequireEqual(t, "the listing is complete", maps.Equal(testutil.Must(store.List(ctx, "data/")), expectedSizes), true)
	testutil.RequireNoError(t, store.Delete(ctx, nil))
	testutil.RequireNoError(t, store.Delete(ctx, append(slices.Collect(maps.Keys(expectedSizes)), "data/missing")))
	testutil.RequireEqual(t, "count of data objects", len(testutil.Must(store.List(ctx, "data/"))), 0)
	testutil.RequireEqual(t, "count of records", len(testutil.Must(store.List(ctx, "index/"))), 1)
}

func TestMemoryStoreKeepsTheContract(t *testing.T) { checkStoreContract(t, newMemoryStore()) }

func TestRealStoreKeepsTheContract(t *testing.T) {
	server := s3server.Start(t)
	for name, value := range server.BuildEnvironment(server.Address) {
		t.Setenv(name, value)
	}
	const location = "s3://" + s3server.BucketName
	checkStoreContract(t, testutil.Must(OpenStore(location+"/some prefix/ü+/")))
	neighbour := testutil.Must(OpenStore(location + "/some"))
	testutil.RequireEqual(t, "count of records below another prefix", len(testutil.Must(neighbour.List(t.Context(), "index/"))), 0)

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := neighbour.List(canceled, "index/")
	requireErrorText(t, err, "canceled")
	_, err = testutil.Must(OpenStore("s3://absent/prod")).Get(t.Context(), "index/1")
	requireErrorText(t, err, "s3://absent/prod/index/1")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	refused := testutil.Must(OpenStore(location))
	requireErrorText(t, refused.Create(t.Context(), "index/1", []byte("content")), "signature")
	requireErrorText(t, refused.Delete(t.Context(), []string{"probe"}), "signature")
}

func TestOpenStoreNamesTheWrongSetting(t *testing.T) {
	for _, testCase := range []struct{ location, endpoint, secret, expected string }{
		{"/backup", "http://127.0.0.1:1", "secret", "expected s3://BUCKET/PREFIX"},
		{"s3://", "http://127.0.0.1:1", "secret", "expected s3://BUCKET/PREFIX"},
		{"s3://backups/prod", "127.0.0.1:1", "secret", "AWS_ENDPOINT_URL"},
		{"s3://backups/prod", "http://127.0.0.1:1/backups", "secret", "AWS_ENDPOINT_URL"},
		{"s3://backups/prod", "http://127.0.0.1:1", "", "AWS_SECRET_ACCESS_KEY"},
	} {
		t.Setenv("AWS_ENDPOINT_URL_S3", testCase.endpoint)
		t.Setenv("AWS_ACCESS_KEY_ID", "test")
		t.Setenv("AWS_SECRET_ACCESS_KEY", testCase.secret)
		t.Setenv("AWS_SECRET_KEY", "")
		_, err := OpenStore(testCase.location)
		requireErrorText(t, err, testCase.expected)
	}
}
