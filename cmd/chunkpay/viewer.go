package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/watch"
)

// newViewerConfig returns the client configuration of an account, with a wallet
// named walletName in the account's directory. If loginToken is empty, tokens
// are signed with the cluster's own login key.
func newViewerConfig(settings *config.Cluster, account, loginToken, walletName string) (client.Config, error) {
	tlsConfig, err := settings.LoadViewerTLS()
	if err != nil {
		return client.Config{}, err
	}
	gatewayKey, err := settings.LoadGatewayPublicKey()
	if err != nil {
		return client.Config{}, err
	}
	directory, _ := watch.CreateAccountDirectory(settings.Directory, account) // Without the directory, opening the wallet fails.
	viewer := client.Config{
		Directory:  client.StaticGateways(settings.ListPublicAddresses()...),
		Login:      client.StaticLogin(loginToken),
		GatewayKey: gatewayKey,
		Dialer:     &client.TLSDialer{TLS: tlsConfig},
		Wallet:     client.NewFileStore(filepath.Join(directory, walletName+".wallet")),
	}
	if loginToken == "" {
		issuer, err := settings.LoadLoginIssuer()
		if err != nil {
			return client.Config{}, fmt.Errorf("--login-token is not set, and no token can be signed: %w", err)
		}
		viewer.Login = func(context.Context) (string, error) { return issuer.IssueToken(account, time.Hour, auth.Claims{}) }
	}
	return viewer, auth.ValidateSubject(account)
}
