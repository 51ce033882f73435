package auth

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	// MaxStaffTokenLifetime bounds the time for which a token keeps the roles that the group map had at its exchange.
	MaxStaffTokenLifetime = 15 * time.Minute
	// staffPrefix tells a person whom the identity provider has named from the actor of another admin token.
	staffPrefix = "staff:"
)

// Exchanger turns a token of the company's identity provider into an admin token.
//
// The provider's tokens name no restore, and the leader of a shard must verify a token without waiting for the
// provider's keys. No route but the exchange therefore accepts them.
type Exchanger struct {
	// Provider verifies the provider's tokens, and its clock dates the admin tokens.
	Provider *Verifier
	// GroupRoles maps the name of a group to the roles of its members.
	GroupRoles map[string][]Role
	// GetIssuer returns the issuer with the current staff key.
	GetIssuer func() *Issuer
}

// Grant is the result of an exchange.
type Grant struct {
	// Actor is the subject of Token.
	Actor string
	// Groups lists the person's groups that have roles, and Roles those roles.
	Groups   []string
	Roles    []Role
	Token    string
	Lifetime time.Duration
}

// ExchangeToken returns an admin token that expires no later than identityToken. With a refusal, the Grant
// has only its Actor, and that only if the provider has signed identityToken for the staff.
func (e *Exchanger) ExchangeToken(identityToken string) (Grant, *protocol.Error) {
	var grant Grant
	identity, failure := e.Provider.VerifyToken(identityToken)
	if failure != nil {
		if subject := e.Provider.FindExpiredSubject(identityToken, failure); subject != "" {
			grant.Actor = staffPrefix + subject
		}
		return grant, failure
	}
	grant.Actor = staffPrefix + identity.Subject
	for _, group := range identity.Groups {
		if roles, isMapped := e.GroupRoles[group]; isMapped {
			grant.Groups = append(grant.Groups, group)
			grant.Roles = append(grant.Roles, roles...)
		}
	}
	if len(grant.Roles) == 0 {
		return grant, protocol.Errorf(protocol.CodeForbidden, "none of the %d groups in the claim %q of %q is in [staff.groups]",
			len(identity.Groups), e.Provider.rules.GroupsClaim, identity.Subject)
	}
	slices.Sort(grant.Roles)
	grant.Roles = slices.Compact(grant.Roles)

	issuer, now := e.GetIssuer(), e.Provider.ReadClock()
	grant.Lifetime = min(MaxStaffTokenLifetime, identity.ExpiresAt.Sub(now))
	var err error
	if grant.Token, err = issuer.issueTokenAt(now, grant.Actor, grant.Lifetime, Claims{Roles: grant.Roles}); err != nil {
		return Grant{Actor: grant.Actor}, protocol.Errorf(protocol.CodeUnauthenticated, "with the prefix %q, the %v", staffPrefix, err)
	}
	return grant, nil
}

// extendedKeySet is a key set with one more key.
type extendedKeySet struct {
	KeySet
	getKey func() ed25519.PrivateKey
}

// AddKey returns a set with the keys of keys, and with the public part of the current result of getKey.
func AddKey(keys KeySet, getKey func() ed25519.PrivateKey) KeySet {
	return extendedKeySet{keys, getKey}
}

func (s extendedKeySet) findKey(token *jwt.Token) (any, error) {
	key := s.getKey().Public().(ed25519.PublicKey)
	if id, _ := token.Header[jwkset.HeaderKID].(string); id == formatKeyID(key) {
		return key, nil
	}
	return s.KeySet.findKey(token)
}
