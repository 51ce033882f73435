package config

import (
	"encoding/json"
	"fmt"
)

// Override is the [override] table, which tells the disks that `broker override` has given up from the overridden ones.
type Override struct {
	// RestoreID is the Restore.ID under which the overrides took place. The table says nothing about the disks of another restore.
	RestoreID string `toml:"restore_id,omitempty"`
	// Generations has, for each shard, the generation that its last override has started, or 0.
	Generations ShardGenerations `toml:"generations,omitempty"`
}

// ShardGenerations is indexed by shard. It is empty if no shard has been overridden.
type ShardGenerations []uint16

// Get returns the generation of shard, or 0.
func (g ShardGenerations) Get(shard uint16) uint16 {
	if int(shard) >= len(g) {
		return 0
	}
	return g[shard]
}

// Format returns a JSON array, or "" if g is empty.
func (g ShardGenerations) Format() string {
	if len(g) == 0 {
		return ""
	}
	text, _ := json.Marshal(g) // Integers cannot fail.
	return string(text)
}

// ParseShardGenerations parses the result of Format.
func ParseShardGenerations(text string) (generations ShardGenerations, err error) {
	if text != "" {
		err = json.Unmarshal([]byte(text), &generations)
	}
	return generations, err
}

// GetMinGenerations returns the generations below which a replica is from a disk that an override has given up.
func (c *Cluster) GetMinGenerations() ShardGenerations {
	if c.Override.RestoreID != c.Restore.ID {
		return nil
	}
	return c.Override.Generations
}

// RecordShardOverride saves that an override has started generation in shard.
func (c *Cluster) RecordShardOverride(shard, generation uint16) error {
	generations := make(ShardGenerations, c.ShardCount)
	copy(generations, c.GetMinGenerations())
	generations[shard] = generation
	c.Override, c.OverrideGeneration = Override{c.Restore.ID, generations}, max(c.OverrideGeneration, generation)
	return c.Save()
}

func (o *Override) validate(shardCount uint16) error {
	if count := len(o.Generations); count != 0 && count != int(shardCount) {
		return fmt.Errorf("override.generations has %d elements, expected one for each of %d shards", count, shardCount)
	}
	return nil
}

// CheckLeaderGeneration returns an error if a leader of shard with generation has a disk that an override has given up.
func (c *Cluster) CheckLeaderGeneration(shard, generation uint16) error {
	if minGeneration := c.GetMinGenerations().Get(shard); generation < minGeneration {
		return DescribeGivenUpLeader(shard, generation, minGeneration)
	}
	return nil
}

// DescribeGivenUpLeader returns the refusal of a leader whose generation is below minGeneration, with the remedy.
func DescribeGivenUpLeader(shard, generation, minGeneration uint16) error {
	return fmt.Errorf("the leader of shard %d has generation %d, so its disk is from before the override that started generation %d. Start the overridden broker. "+
		"If its disk is lost too, delete the table [override] from every %s, restart the brokers, and issue new admin tokens", shard, generation, minGeneration, FileName)
}
