package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/MicahParks/jwkset"
	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/text/encoding/unicode"
)

// parsedKeySet holds the usable keys of a JWKS document.
type parsedKeySet struct {
	// groups holds the first key of each ID at index 0, the second at index 1, and so on. RFC 7517,
	// section 4.5 lets keys share an ID, but a keyfunc.Keyfunc finds only one of them.
	groups []keyfunc.Keyfunc
	// digest depends only on the usable keys, and not on their order or formatting.
	digest string
}

// errNoUsableKey marks a well-formed key set in which no key verifies signatures. Unlike a
// failed download, it states that the issuer has revoked every earlier key.
var errNoUsableKey = errors.New("no key is usable")

// parseKeySet returns the signature keys of a JWKS document. It skips a key that it
// cannot use, as RFC 7517, section 5 asks, and returns errNoUsableKey if none remains.
func parseKeySet(document []byte) (*parsedKeySet, error) {
	var set struct{ Keys []json.RawMessage }
	document, err := unicode.UTF8BOM.NewDecoder().Bytes(document)
	if err = errors.Join(err, json.Unmarshal(document, &set)); err != nil {
		return nil, err
	}
	if set.Keys == nil {
		return nil, errors.New(`the document has no array "keys"`)
	}
	var groups []keyfunc.Keyfunc
	var canonicalKeys []string
	countsByID := map[string]int{}
	for index, encoded := range set.Keys {
		key, keyErr := parseKey(encoded)
		if keyErr != nil {
			err = errors.Join(err, fmt.Errorf("key %d: %w", index, keyErr))
			continue
		}
		groupIndex := countsByID[key.Marshal().KID]
		if countsByID[key.Marshal().KID]++; groupIndex == len(groups) {
			group, err := keyfunc.New(keyfunc.Options{Storage: jwkset.NewMemoryStorage()})
			if err != nil {
				return nil, err
			}
			groups = append(groups, group)
		}
		canonical, marshalErr := json.Marshal(key.Marshal())
		if err := errors.Join(marshalErr, groups[groupIndex].Storage().KeyWrite(context.Background(), key)); err != nil {
			return nil, fmt.Errorf("key %d: %w", index, err)
		}
		canonicalKeys = append(canonicalKeys, string(canonical))
	}
	if len(groups) == 0 {
		return nil, errors.Join(fmt.Errorf("%w, of %d in the set", errNoUsableKey, len(set.Keys)), err)
	}
	slices.Sort(canonicalKeys)
	return &parsedKeySet{groups, fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, slices.Compact(canonicalKeys))))}, nil
}

func parseKey(encoded json.RawMessage) (jwkset.JWK, error) {
	var key jwkset.JWKMarshal
	if err := json.Unmarshal(encoded, &key); err != nil {
		return jwkset.JWK{}, err
	}
	if key.USE == jwkset.UseEnc {
		return jwkset.JWK{}, errors.New("the key is for encryption")
	}
	// The source of the set is what is trusted, so certificates add nothing. Some
	// issuers publish thumbprints that do not match them.
	key.X5C, key.X5T, key.X5TS256, key.X5U = nil, "", "", ""
	return jwkset.NewJWKFromMarshal(key, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
}

// findKey returns every key that may have signed token. A nil set has no keys.
func (s *parsedKeySet) findKey(token *jwt.Token) (any, error) {
	if s == nil {
		return nil, errKeysUnavailable
	}
	var candidates jwt.VerificationKeySet
	var firstErr error
	for _, group := range s.groups {
		key, err := group.Keyfunc(token)
		if keys, isSet := key.(jwt.VerificationKeySet); err != nil {
			firstErr = cmp.Or(firstErr, err)
		} else if isSet {
			candidates.Keys = append(candidates.Keys, keys.Keys...)
		} else {
			candidates.Keys = append(candidates.Keys, key)
		}
	}
	if len(candidates.Keys) == 0 && firstErr != nil {
		return nil, firstErr
	}
	return candidates, nil
}
