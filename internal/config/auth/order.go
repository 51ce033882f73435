package auth

import (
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
	// Token is the signed form of the other fields, and is empty if there is no order.
	Token string `json:"token,omitempty"`
}

type orderClaims struct {
	jwt.RegisteredClaims
	RolloutOrder
}

// SignRolloutOrder returns the RolloutOrder.Token of a new order.
func (i *Issuer) SignRolloutOrder(maxPercent uint8, issuedAtMillis int64) (string, error) {
	return i.signClaims(&orderClaims{
		jwt.RegisteredClaims{Issuer: i.issuer, Audience: jwt.ClaimStrings{orderAudience}},
		RolloutOrder{MaxPercent: maxPercent, IssuedAtMillis: issuedAtMillis},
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
