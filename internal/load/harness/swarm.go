package harness

import "fmt"

// ParseSwarmTitle returns the title of a Session.Swarm of any generator.
func ParseSwarmTitle(swarm string) (title int, err error) {
	if _, err := fmt.Sscanf(swarm, "title-%d-", &title); err != nil {
		return 0, fmt.Errorf("swarm %q is not of a load run: %w", swarm, err)
	}
	return title, nil
}

func (g *generator) getSwarmName(title int32) string {
	return fmt.Sprintf("title-%d-%d-%s", title, g.job.PartIndex, g.job.RunID)
}
