package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
)

// localityPollInterval is the time between two checks of the files for a change.
const localityPollInterval = time.Second

// OpenLocalityFiles reads the list and the databases of networks that the cluster's settings name.
func OpenLocalityFiles(cluster *config.Cluster) (*locality.Files, error) {
	listPath := cluster.Gateway.NetworkList
	if listPath != "" {
		listPath = cluster.ResolvePath(listPath)
	}
	var databasePaths []string
	for _, path := range cluster.Gateway.NetworkDatabases {
		databasePaths = append(databasePaths, cluster.ResolvePath(path))
	}
	files, err := locality.OpenFiles(listPath, databasePaths)
	if err != nil {
		return nil, fmt.Errorf("gateway.network_list or gateway.network_databases: %w", err)
	}
	return files, nil
}

// localityFollower keeps the hub's table current with the files.
type localityFollower struct {
	files        *locality.Files
	refusedCount atomic.Int64
}

// followLocalities passes each change of the files to the hub, until ctx ends.
func (s *Server) followLocalities(ctx context.Context) {
	files := s.localities.files
	for sleep.For(ctx, localityPollInterval) == nil {
		hasChanged, err := files.Reload()
		if err != nil {
			s.logger.Error("a file of networks is refused; its previous content stays in use", "error", err)
		}
		if hasChanged {
			s.hub.ApplyLocalities(files.BuildTable())
			s.logger.Info("reloaded the files of networks")
		}
		s.localities.refusedCount.Store(int64(files.CountRefusedFiles()))
	}
}
