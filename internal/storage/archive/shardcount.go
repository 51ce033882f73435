package archive

import (
	"fmt"
	"path/filepath"
)

const shardNameFormat = "shard-%04d"

// CheckShardCount returns an error unless the archive has shardCount shards. The count decides
// the shard of each account, so no state can be used with another one.
func (a *Archive) CheckShardCount(shardCount uint16) error {
	if a.manifest.ShardCount == shardCount {
		return nil
	}
	remedy := "a cluster cannot change its shard_count"
	if a.manifest.AwaitsFirstFetch {
		remedy += ". No backup into this archive has finished, so delete it if the configuration is right"
	}
	return fmt.Errorf("shard_count is %d in the configuration, but the archive %s has %d shards; %s",
		shardCount, a.directory, a.manifest.ShardCount, remedy)
}

// createManifest starts an archive in directory, or replaces its lost manifest.
func createManifest(directory, clusterID string, shardCount uint16) error {
	if err := checkShardDirectories(directory, shardCount); err != nil {
		return err
	}
	content := manifest{ClusterID: clusterID, ShardCount: shardCount, AwaitsFirstFetch: true}
	return writeCheckedFile(filepath.Join(directory, manifestName), content)
}

// checkShardDirectories is CheckShardCount for a directory that has lost its manifest, or is empty.
func checkShardDirectories(directory string, shardCount uint16) error {
	names, err := listNames(directory)
	var foundCount uint16
	for _, name := range names {
		var id uint16
		if _, err := fmt.Sscanf(name, shardNameFormat, &id); err == nil {
			foundCount = max(foundCount, id+1)
		}
	}
	if err != nil || foundCount == 0 || foundCount == shardCount {
		return err
	}
	remedy := "a cluster cannot change its shard_count"
	if foundCount < shardCount {
		remedy += ". If the last shards are lost, create the empty directory " + filepath.Join(directory, fmt.Sprintf(shardNameFormat, shardCount-1))
	}
	return fmt.Errorf("shard_count is %d in the configuration, but the archive %s has the directories of %d shards; %s",
		shardCount, directory, foundCount, remedy)
}
