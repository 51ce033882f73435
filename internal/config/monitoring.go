package config

import (
	"fmt"
	"net/url"
)

// Monitoring is the [monitoring] table, which only `chunkpay status` reads.
type Monitoring struct {
	// OriginURL is a URL on the CDN that serves the titles, in place of the bundled origin.
	OriginURL string `toml:"origin_url,omitempty"`
	// BackupAddress is the --metrics address of `chunkpay backup --follow`.
	BackupAddress string `toml:"backup_address,omitempty"`
}

func (m Monitoring) validate() error {
	if parsed, err := url.Parse(m.OriginURL); m.OriginURL != "" && (err != nil || parsed.Host == "") {
		return fmt.Errorf("monitoring.origin_url is %q, expected an http or https URL", m.OriginURL)
	}
	if _, err := parseAddress(m.BackupAddress); m.BackupAddress != "" && err != nil {
		return fmt.Errorf("monitoring.backup_address is %q, expected host:port", m.BackupAddress)
	}
	return nil
}
