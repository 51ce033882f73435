package adminserver

import (
	"net/http"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

// findMinGenerations returns the generations that the overrides in the configuration, or in the header or the token of request, have started.
// It ignores those under another restore, whose generations are not comparable with those of this broker.
func (s *Server) findMinGenerations(request *http.Request, claims *auth.Claims) (minimum config.ShardGenerations, _ *protocol.Error) {
	cluster := s.options.Cluster
	minimum = cluster.GetMinGenerations()
	for _, source := range []struct{ restore, override string }{
		{request.Header.Get(admin.HeaderRestore), request.Header.Get(admin.HeaderOverride)}, {claims.Restore, claims.Override},
	} {
		if restore, _ := config.ParseRestore(source.restore); source.override == "" || restore != cluster.Restore {
			continue
		}
		generations, err := config.ParseShardGenerations(source.override)
		if err != nil || len(generations) != int(cluster.ShardCount) {
			return nil, protocol.Errorf(protocol.CodeInvalidArgument, "the overrides of header %s or of the token are %.80q, expected a JSON array of %d generations",
				admin.HeaderOverride, source.override, cluster.ShardCount)
		}
		for shard := range cluster.ShardCount {
			generations[shard] = max(generations[shard], minimum.Get(shard))
		}
		minimum = generations
	}
	return minimum, nil
}

// excludeGivenUpLeaders keeps request, until release is called, from the disks that its caller knows an override to have
// given up. The status stays available, because the operator needs it to find them. release is never nil.
func (s *Server) excludeGivenUpLeaders(request *http.Request, claims *auth.Claims) (release func(), _ *protocol.Error) {
	minimum, failure := s.findMinGenerations(request, claims)
	if minimum == nil || request.URL.Path == admin.PathStatus || request.URL.Path == admin.PathOverrides {
		return func() {}, failure
	}
	release, err := s.options.Router.RequireGenerations(minimum)
	if err != nil {
		return release, protocol.Errorf(protocol.CodeUnavailable, "%v", err)
	}
	return release, nil
}

// checkReplicaGeneration refuses a read of the broker's own replica of shard, if that is from before a known override.
// The feed needs it because followers serve it too, without the router.
func (s *Server) checkReplicaGeneration(request *http.Request, claims *auth.Claims, shard uint16) *protocol.Error {
	minimum, failure := s.findMinGenerations(request, claims)
	if minimum == nil {
		return failure
	}
	if generation := s.options.Backend.GetReplicaGeneration(shard); generation < minimum.Get(shard) {
		return protocol.Errorf(protocol.CodeUnavailable, "this broker has no replica of shard %d from after the override that started generation %d. Start the overridden broker", shard, minimum.Get(shard))
	}
	return nil
}
