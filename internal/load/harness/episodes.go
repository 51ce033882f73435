package harness

import "slices"

// recordEpisode adds the title of the next Switch action of a. The run has not begun.
func (g *generator) recordEpisode(a *account, episode int32) {
	title := a.Title
	if len(a.episodes) > 0 {
		title = a.episodes[len(a.episodes)-1]
	}
	a.episodes = append(a.episodes, episode)
	if g.firstEpisodes == nil {
		g.firstEpisodes = map[int32]int32{}
	}
	if _, hasEpisode := g.firstEpisodes[title]; !hasEpisode {
		g.firstEpisodes[title] = episode
	}
}

// findNextTitle implements Session.FindNextTitle. A page cannot know whether its viewer will
// stay, so a viewer that never switches expects the episode to which others of its title do.
func (s *session) findNextTitle(title int32) (next int32, hasNext bool) {
	// Later episodes have higher numbers.
	if index := slices.IndexFunc(s.account.episodes, func(episode int32) bool { return episode > title }); index >= 0 {
		return s.account.episodes[index], true
	}
	next, hasNext = s.generator.firstEpisodes[title]
	return next, hasNext
}
