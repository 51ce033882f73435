package config

import (
	"fmt"
	"net"
)

// BackupServerName is the DNS name in the certificate with which the backup serves events to brokers. It does not resolve.
const BackupServerName = "backup.chunkpay.internal"

// Events is the [events] table.
type Events struct {
	// Address is where brokers reach `chunkpay backup --follow`, which derives the events from its archive.
	Address string `toml:"address"`
}

// ListenAddress returns the address that the backup binds, which is every address of its host unless Address is a loopback one.
func (e Events) ListenAddress() string {
	host, port, _ := net.SplitHostPort(e.Address) // validate has checked it.
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return e.Address
	}
	return ":" + port
}

func (e Events) validate() error {
	if host, err := parseAddress(e.Address); e.Address != "" && (err != nil || host == "") {
		return fmt.Errorf("events.address is %q, expected host:port", e.Address)
	}
	return nil
}
