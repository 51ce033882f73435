package health

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
	"unicode"
)

const (
	// probeTimeout exceeds the time for which a gateway host waits for a hung process.
	probeTimeout = 3 * time.Second
	maxBodySize  = 64 << 20
)

// probe is what one node has answered.
type probe struct {
	name, address, zone string
	// isDead is true for a host of the pool whose heartbeats have ended.
	isDead bool
	// err is set if the node has not answered, and readinessErr if it is not ready.
	err, readinessErr error
	metrics           scrape
	// certificates is the verified chain, which is empty without TLS.
	certificates []*x509.Certificate
}

// prober makes the requests of one probe, on one connection.
type prober struct {
	*probe
	ctx    context.Context
	client *http.Client
}

// runProbe calls send with a prober whose requests end within probeTimeout in all.
func runProbe(ctx context.Context, result *probe, settings *tls.Config, send func(prober) error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	client := &http.Client{
		Transport:     &http.Transport{TLSClientConfig: settings},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	defer client.CloseIdleConnections()
	result.err = shortenError(send(prober{result, ctx, client}))
}

// shortenError removes the request and the address, which the report has elsewhere.
func shortenError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no answer within %v", probeTimeout)
	} else if operation, isNetwork := errors.AsType[*net.OpError](err); isNetwork {
		return operation.Err
	}
	return err
}

func (p prober) fetch(method, url string) (status int, body string, err error) {
	request, err := http.NewRequestWithContext(p.ctx, method, url, nil)
	if err != nil {
		return 0, "", err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	if response.TLS != nil {
		p.certificates = response.TLS.VerifiedChains[0]
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, maxBodySize))
	return response.StatusCode, string(data), err
}

// scrapeNode reads the metrics and the readiness at baseURL.
func (p prober) scrapeNode(baseURL string) error {
	status, text, err := p.fetch(http.MethodGet, baseURL+"/metrics")
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("/metrics has status %d", status)
	}
	if err != nil {
		return err
	}
	if p.metrics, err = parseScrape(p.address, strings.NewReader(text)); err != nil {
		return errors.New(removeControlCharacters(err.Error()))
	}
	if status, text, err = p.fetch(http.MethodGet, baseURL+"/readyz"); err != nil {
		p.readinessErr = shortenError(err)
	} else if status != http.StatusOK {
		p.readinessErr = errors.New(removeControlCharacters(text))
	}
	return nil
}

// checkURL fails unless url answers with a status below maxStatus.
func (p prober) checkURL(url string, maxStatus int) error {
	status, _, err := p.fetch(http.MethodHead, url)
	if err == nil && status >= maxStatus {
		err = fmt.Errorf("status %d", status)
	}
	return err
}

// removeControlCharacters makes the start of a node's text safe for a terminal.
func removeControlCharacters(text string) string {
	return fmt.Sprintf("%.200s", strings.Join(strings.FieldsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) }), " "))
}
