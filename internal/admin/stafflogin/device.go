package stafflogin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"github.com/novellastream/chunkpay/internal/base/redirect"
	"github.com/novellastream/chunkpay/internal/config"
)

const (
	requestTimeout  = 20 * time.Second
	maxDocumentSize = 1 << 20
)

// RequestToken returns the person's ID token, by the device authorization grant of RFC 8628. It calls prompt
// with the page and the code with which the person confirms the login, and then waits for that.
func RequestToken(ctx context.Context, staff *config.Staff, prompt func(pageURL, code string)) (string, error) {
	client := &http.Client{Timeout: requestTimeout, CheckRedirect: redirect.RefuseDowngrade}
	endpoint, err := discoverEndpoint(ctx, client, staff.Issuer)
	if err != nil {
		return "", fmt.Errorf("identity provider %s: %w", staff.Issuer, err)
	}
	ctx = context.WithValue(ctx, oauth2.HTTPClient, client)
	application := oauth2.Config{ClientID: staff.Audience, Endpoint: endpoint, Scopes: append([]string{"openid"}, staff.Scopes...)}
	authorization, err := application.DeviceAuth(ctx)
	if err != nil {
		return "", fmt.Errorf("start the login at %s: %w", endpoint.DeviceAuthURL, err)
	}
	prompt(cmp.Or(authorization.VerificationURIComplete, authorization.VerificationURI), authorization.UserCode)
	response, err := application.DeviceAccessToken(ctx, authorization)
	if err != nil {
		return "", fmt.Errorf("the login was not confirmed: %w", err)
	}
	token, _ := response.Extra("id_token").(string)
	if token == "" {
		return "", fmt.Errorf("the response of %s has no id_token", endpoint.TokenURL)
	}
	return token, nil
}

// discoverEndpoint reads the configuration document of OpenID Connect Discovery.
func discoverEndpoint(ctx context.Context, client *http.Client, issuer string) (oauth2.Endpoint, error) {
	var endpoint oauth2.Endpoint
	if !strings.HasPrefix(issuer, "https://") {
		return endpoint, errors.New("staff.issuer is no https URL; get a token by other means, and pass --identity-token-file")
	}
	address := strings.TrimSuffix(issuer, "/") + "/.well-known/openid-configuration"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return endpoint, err
	}
	response, err := client.Do(request)
	if err != nil {
		return endpoint, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return endpoint, fmt.Errorf("%s has HTTP status %d, expected 200", address, response.StatusCode)
	}
	var document struct {
		DeviceURL string `json:"device_authorization_endpoint"`
		TokenURL  string `json:"token_endpoint"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentSize)).Decode(&document); err != nil {
		return endpoint, fmt.Errorf("%s: %w", address, err)
	}
	if !strings.HasPrefix(document.DeviceURL, "https://") || !strings.HasPrefix(document.TokenURL, "https://") {
		return endpoint, fmt.Errorf("device_authorization_endpoint (%q) and token_endpoint (%q) must be https URLs; "+
			"enable the device authorization grant, or pass --identity-token-file", document.DeviceURL, document.TokenURL)
	}
	// A command on a person's machine is a public client, which has no secret.
	return oauth2.Endpoint{DeviceAuthURL: document.DeviceURL, TokenURL: document.TokenURL, AuthStyle: oauth2.AuthStyleInParams}, nil
}
