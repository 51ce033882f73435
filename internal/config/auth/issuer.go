package auth

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
)

// Issuer signs tokens with Ed25519. It is safe for concurrent use.
type Issuer struct {
	// Restore is that claim of every token. Set it before the first use.
	Restore string

	key              ed25519.PrivateKey
	issuer, audience string
}

// NewIssuer returns an Issuer whose tokens name issuer and audience.
func NewIssuer(key ed25519.PrivateKey, issuer, audience string) *Issuer {
	return &Issuer{key: key, issuer: issuer, audience: audience}
}

// IssueToken returns a token for subject that expires after lifetime. It takes
// Titles and Roles from claims.
func (i *Issuer) IssueToken(subject string, lifetime time.Duration, claims Claims) (string, error) {
	return i.issueTokenAt(time.Now(), subject, lifetime, claims)
}

func (i *Issuer) issueTokenAt(now time.Time, subject string, lifetime time.Duration, claims Claims) (string, error) {
	if err := ValidateSubject(subject); err != nil {
		return "", err
	}
	// JSON would replace invalid bytes by U+FFFD, which gives distinct names one token.
	for _, name := range append([]string{subject}, claims.Titles...) {
		if strings.ContainsRune(name, utf8.RuneError) {
			return "", fmt.Errorf("name %q is not valid UTF-8", name)
		}
	}
	claims.RegisteredClaims = jwt.RegisteredClaims{
		Issuer: i.issuer, Audience: jwt.ClaimStrings{i.audience}, Subject: subject,
		IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(lifetime)),
	}
	claims.Restore = i.Restore
	return i.signClaims(&claims)
}

func (i *Issuer) signClaims(claims jwt.Claims) (string, error) {
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims)
	token.Header[jwkset.HeaderKID] = formatKeyID(i.key.Public().(ed25519.PublicKey))
	return token.SignedString(i.key)
}

// MarshalKeySet returns the JWKS document that verifies the tokens of an Issuer.
func MarshalKeySet(publicKey ed25519.PublicKey) ([]byte, error) {
	return ExtendKeySet([]byte("{}"), publicKey)
}

// ExtendKeySet returns the JWKS document keySet with publicKey added.
func ExtendKeySet(keySet []byte, publicKey ed25519.PublicKey) ([]byte, error) {
	var document jwkset.JWKSMarshal
	if err := json.Unmarshal(keySet, &document); err != nil {
		return nil, err
	}
	key, err := jwkset.NewJWKFromKey(publicKey, jwkset.JWKOptions{
		Metadata: jwkset.JWKMetadataOptions{KID: formatKeyID(publicKey)},
	})
	if err != nil {
		return nil, err
	}
	document.Keys = append(document.Keys, key.Marshal())
	return json.MarshalIndent(document, "", "  ")
}

func formatKeyID(publicKey ed25519.PublicKey) string { return hex.EncodeToString(publicKey[:4]) }

// CheckSoleKey returns an error unless the JWKS document keySet verifies the tokens of i, and no others.
func (i *Issuer) CheckSoleKey(keySet []byte) error {
	ownDocument, err := MarshalKeySet(i.key.Public().(ed25519.PublicKey))
	if err != nil {
		return err
	}
	ownKeys, ownErr := parseKeySet(ownDocument)
	keys, err := parseKeySet(keySet)
	if err := errors.Join(ownErr, err); err != nil {
		return err
	}
	if keys.digest != ownKeys.digest {
		return errors.New("it has keys of another issuer")
	}
	return nil
}
