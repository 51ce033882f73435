package adminclient

import (
	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
)

// checkTokenRestore refuses a token from before the restore of cluster. The restored brokers refuse it too,
// but hosts that have missed the restore would acknowledge its writes.
func checkTokenRestore(cluster *config.Cluster, token string) error {
	var claims auth.Claims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil {
		return nil // Every broker refuses such a token, and says why.
	}
	issued, err := config.ParseRestore(claims.Restore)
	if order := cluster.Restore.Compare(issued); err == nil && (order == config.EarlierRestore || order == config.ConflictingRestore) {
		return config.DescribeOutdatedToken(cluster.Restore)
	}
	return nil
}
