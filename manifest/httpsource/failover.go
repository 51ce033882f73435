package httpsource

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

// checkTimeout bounds the background request to a host that has failed.
const checkTimeout = 5 * time.Second

// ChooseURL returns the first of candidates whose host is available, or else the one that
// failed longest ago. A host that it passes over is checked in the background, so that no
// read waits for a hung host while another serves.
func (s *Source) ChooseURL(candidates []*url.URL) *url.URL {
	index := slices.IndexFunc(candidates, func(candidate *url.URL) bool { return s.getHost(candidate).isAvailable() })
	if index < 0 {
		return slices.MinFunc(candidates, func(a, b *url.URL) int {
			return cmp.Compare(s.getHost(a).computePenalty(), s.getHost(b).computePenalty())
		})
	}
	for _, failed := range candidates[:index] {
		if host := s.getHost(failed); host.computePenalty() == 0 && !host.isBeingChecked.Swap(true) {
			go s.checkHost(host, failed)
		}
	}
	return candidates[index]
}

// checkHost records whether checked delivers the first byte of target, or a definite refusal.
func (s *Source) checkHost(checked *host, target *url.URL) {
	defer checked.isBeingChecked.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return
	}
	request.Header.Set("Range", "bytes=0-0")
	response, err := s.send(request, checked)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if _, _, err := readResponse(response, 0, make([]byte, 1)); errors.Is(err, manifest.ErrUnavailable) {
		checked.recordFailure(nil)
	} else {
		checked.recordSuccess()
	}
}
