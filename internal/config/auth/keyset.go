package auth

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/internal/base/redirect"
	"github.com/novellastream/chunkpay/internal/base/reload"
	"github.com/novellastream/chunkpay/internal/base/sleep"
)

const (
	fetchTimeout    = 20 * time.Second
	refreshInterval = time.Minute
	// minFetchInterval limits the load that retries and tokens of unknown keys put on the issuer.
	minFetchInterval = 2 * time.Second
	// maxFetchWait is how long a token of an unknown key waits for the next fetch.
	maxFetchWait  = 3 * time.Second
	maxKeySetSize = 1 << 20
)

// errKeysUnavailable marks a failure that says nothing about the token.
var errKeysUnavailable = errors.New("the key set is unavailable")

// KeySet is a JSON Web Key Set that follows the changes of its source.
type KeySet interface {
	findKey(token *jwt.Token) (any, error)
	// waitForRefresh returns once the keys are at least as recent as the call, or with errKeysUnavailable.
	waitForRefresh() error
	// CheckLoaded returns an error until the set has keys.
	CheckLoaded() error
	DescribeKeys() KeyState
}

// KeyState describes a key set that is fetched from a URL. For a file, it is the zero value.
type KeyState struct {
	// Digest identifies the usable keys of the last document that was fetched, at FetchedAt.
	Digest         string
	FetchedAt      time.Time
	HasFetchFailed bool
}

type fileKeySet struct {
	path string
	// keys holds nil while the file has no usable key.
	keys *reload.Value[*parsedKeySet]
}

// LoadKeySet returns the key set in the file at path.
func LoadKeySet(path string) (KeySet, error) {
	isReload := false
	keys, err := reload.New(func() (*parsedKeySet, error) {
		document, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		keys, err := parseKeySet(document)
		if isReload && errors.Is(err, errNoUsableKey) {
			// After an error, reload.Value would keep the revoked keys.
			return nil, nil
		}
		if err != nil {
			return nil, fmt.Errorf("key set %s: %w", path, err)
		}
		return keys, nil
	})
	isReload = true
	return fileKeySet{path: path, keys: keys}, err
}

func (s fileKeySet) findKey(token *jwt.Token) (any, error) { return s.keys.Get().findKey(token) }

// waitForRefresh does not wait, since reload.Value follows the file within a second.
func (s fileKeySet) waitForRefresh() error { return nil }

func (s fileKeySet) CheckLoaded() error {
	if s.keys.Peek() == nil {
		return fmt.Errorf("key set %s: %w", s.path, errNoUsableKey)
	}
	return nil
}

func (s fileKeySet) DescribeKeys() KeyState { return KeyState{} }

// remoteKeySet keeps its last keys while their source fails.
type remoteKeySet struct {
	client *http.Client
	url    string
	// fetchRequests asks for a fetch before refreshInterval has passed.
	fetchRequests chan struct{}

	mutex sync.Mutex
	// keys is nil before the first successful fetch, and while the set has no usable key.
	keys *parsedKeySet
	// fetchErr is the result of the last fetch.
	fetchErr error
	state    KeyState
	// nextFetchDone is closed at the end of the next fetch that has not yet started.
	nextFetchDone chan struct{}
}

// FollowKeySet returns the key set at url, and refreshes it in the background until ctx ends.
func FollowKeySet(ctx context.Context, client *http.Client, url string) KeySet {
	httpsClient := *client
	httpsClient.CheckRedirect = redirect.RefuseDowngrade
	s := &remoteKeySet{
		client: &httpsClient, url: url, fetchRequests: make(chan struct{}, 1),
		fetchErr: errors.New("the first fetch has not ended"), nextFetchDone: make(chan struct{}),
	}
	go s.refreshPeriodically(ctx)
	return s
}

func (s *remoteKeySet) refreshPeriodically(ctx context.Context) {
	for {
		err := s.refreshKeys(ctx)
		if sleep.For(ctx, minFetchInterval) != nil {
			return
		}
		if err == nil {
			select {
			case <-ctx.Done():
				return
			case <-s.fetchRequests:
			case <-time.After(refreshInterval - minFetchInterval):
			}
		}
	}
}

func (s *remoteKeySet) refreshKeys(ctx context.Context) error {
	s.mutex.Lock()
	defer close(s.nextFetchDone)
	s.nextFetchDone = make(chan struct{})
	s.mutex.Unlock()

	var keys *parsedKeySet
	document, err := s.fetchDocument(ctx)
	if err == nil {
		keys, err = parseKeySet(document)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.keys, s.state = keys, KeyState{Digest: keys.digest, FetchedAt: time.Now()}
	} else if ctx.Err() == nil && (s.fetchErr == nil || s.fetchErr.Error() != err.Error()) {
		slog.Warn("cannot fetch the login key set", "url", s.url, "error", err)
	}
	if errors.Is(err, errNoUsableKey) {
		s.keys, s.state = nil, KeyState{}
	}
	s.fetchErr, s.state.HasFetchFailed = err, err != nil
	return err
}

func (s *remoteKeySet) fetchDocument(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url, nil)
	if err != nil {
		return nil, err
	}
	// An HTTP/2 connection to a server that hangs would stay in the pool, and fail every later fetch.
	request.Close = true
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status is %d, expected 200", response.StatusCode)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxKeySetSize))
}

func (s *remoteKeySet) DescribeKeys() KeyState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

func (s *remoteKeySet) readState() (keys *parsedKeySet, nextFetchDone <-chan struct{}, fetchErr error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keys, s.nextFetchDone, s.fetchErr
}

func (s *remoteKeySet) findKey(token *jwt.Token) (any, error) {
	keys, _, _ := s.readState()
	return keys.findKey(token)
}

func (s *remoteKeySet) waitForRefresh() error {
	_, nextFetchDone, _ := s.readState()
	select {
	case s.fetchRequests <- struct{}{}:
	default:
	}
	select {
	case <-nextFetchDone:
		if _, _, fetchErr := s.readState(); fetchErr == nil {
			return nil
		}
	case <-time.After(maxFetchWait):
	}
	return errKeysUnavailable
}

func (s *remoteKeySet) CheckLoaded() error {
	if keys, _, fetchErr := s.readState(); keys == nil {
		return fmt.Errorf("no login keys from %s: %w", s.url, fetchErr)
	}
	return nil
}
