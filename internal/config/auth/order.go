package auth

import (
	"encoding/json"
	"fmt"

	"github.com/golang-jwt/jwt/v5"
)

// orderAudience keeps an order from passing as an admin token, and the reverse.
const orderAudience = "chunkpay-rollout"

// RolloutOrder limits the rollout without the ledger. It never expires.
type RolloutOrder struct {
	MaxPercent uint8 `json:"max_percent"`
	// IssuedAtMillis is the Unix time by which orders and settings replace each other.
	IssuedAtMillis int64 `json:"issued_at_ms"`
	// Actor names the signer, for the audit records of the gateways. An order of release 0.5.0 has none.
	Actor string `json:"actor,omitempty"`
	// Token is the signed form of the other fields, and is empty if there is no order.
	Token string `json:"token,omitempty"`
}

type orderClaims struct {
	jwt.RegisteredClaims
	RolloutOrder
}

// SignRolloutOrder returns the RolloutOrder.Token of order.
func (i *Issuer) SignRolloutOrder(order RolloutOrder) (string, error) {
	order.Token = ""
	return i.signClaims(&orderClaims{
		jwt.RegisteredClaims{Issuer: i.issuer, Audience: jwt.ClaimStrings{orderAudience}},
		order,
	})
}

// VerifyRolloutOrder returns the order in token, if a key of the JWKS document keySet has signed it for clusterID.
func VerifyRolloutOrder(keySet []byte, clusterID, token string) (RolloutOrder, error) {
	keys, err := parseKeySet(keySet)
	if err != nil {
		return RolloutOrder{}, fmt.Errorf("admin key set: %w", err)
	}
	var claims orderClaims
	if _, err := jwt.ParseWithClaims(token, &claims, keys.findKey,
		jwt.WithValidMethods([]string{"EdDSA"}), jwt.WithIssuer(clusterID), jwt.WithAudience(orderAudience)); err != nil {
		return RolloutOrder{}, fmt.Errorf("rollout order: %w", err)
	}
	claims.Token = token
	return claims.RolloutOrder, nil
}

// keySetWithOrder is a JWKS document. RFC 7517 has its readers ignore the additional member.
type keySetWithOrder struct {
	Keys  json.RawMessage `json:"keys"`
	Order string          `json:"chunkpay_rollout_order"`
}

// AttachRolloutOrder returns the JWKS document keySet with a new token of order.
func (i *Issuer) AttachRolloutOrder(keySet []byte, order RolloutOrder) (_ []byte, err error) {
	var document keySetWithOrder
	if err := json.Unmarshal(keySet, &document); err != nil {
		return nil, err
	}
	if document.Order, err = i.SignRolloutOrder(order); err != nil {
		return nil, err
	}
	return json.MarshalIndent(document, "", "  ")
}

// FindAttachedOrder returns the unverified token that AttachRolloutOrder has added to keySet, or "".
func FindAttachedOrder(keySet []byte) string {
	var document keySetWithOrder
	_ = json.Unmarshal(keySet, &document) // An invalid document has no order.
	return document.Order
}
