package publish

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/manifest"
)

// auxiliaryTrackName names the track of playlists, init sections and any other
// bytes without play time. Init sections are not in their rendition's track,
// because reading one after a rendition switch would look like a seek to 0.
const auxiliaryTrackName = "(playlists and init sections)"

// Layout assigns every byte of a title's files to a track. Its size grows with
// the number of segments, not with their bytes.
type Layout struct {
	directory string
	entry     string
	tracks    []trackLayout
	// auxiliary becomes the last track.
	auxiliary []span
	fileSizes map[string]int64
	keyPaths  []string
}

type trackLayout struct {
	name    string
	kind    manifest.Kind
	premium bool
	spans   []span
}

// ScanTitle reads the playlists under directory and checks that every byte they
// refer to exists. entry is the path of the top playlist; if it is empty, the
// directory must have exactly one candidate. premiumPlaylists lists the paths of
// the media playlists that need an entitlement.
func ScanTitle(directory, entry string, premiumPlaylists []string) (*Layout, error) {
	layout := &Layout{directory: directory, fileSizes: map[string]int64{}}
	entryFile, err := layout.findEntry(entry)
	if err != nil {
		return nil, err
	}
	layout.entry = entryFile.path
	references := []playlistReference{{entryFile.path, manifest.Video}}
	if entryFile.isMultivariant() {
		if references, err = entryFile.listMediaPlaylists(); err != nil {
			return nil, err
		}
		if err := layout.addAuxiliary(span{path: entryFile.path, size: wholeFile, origin: directory}); err != nil {
			return nil, err
		}
	}
	for _, reference := range references {
		if err := layout.addMediaPlaylist(reference); err != nil {
			return nil, err
		}
	}
	if err := layout.markPremium(premiumPlaylists); err != nil {
		return nil, err
	}
	layout.addAuxiliaryTrack()
	return layout, nil
}

// CountBytes returns the number of bytes that Sign hashes.
func (l *Layout) CountBytes() (byteCount int64) {
	for _, track := range l.tracks {
		for _, span := range track.spans {
			byteCount += span.size
		}
	}
	return byteCount
}

func (l *Layout) resolvePath(titlePath string) string {
	return filepath.Join(l.directory, filepath.FromSlash(titlePath))
}

func (l *Layout) findEntry(entry string) (*playlistFile, error) {
	if entry != "" {
		entry = path.Clean(filepath.ToSlash(entry))
		if err := manifest.ValidatePath(entry); err != nil {
			return nil, fmt.Errorf("top playlist: %w", err)
		}
		return readPlaylistFile(l.resolvePath(entry), entry)
	}
	entries, err := os.ReadDir(l.directory)
	if err != nil {
		return nil, err
	}
	var all, multivariant []string
	for _, candidate := range entries {
		name := candidate.Name()
		// macOS writes "._NAME" metadata files beside the real ones on some volumes.
		if candidate.IsDir() || name[0] == '.' || !strings.EqualFold(path.Ext(name), ".m3u8") {
			continue
		}
		file, err := readPlaylistFile(l.resolvePath(name), name)
		if err != nil {
			return nil, err
		}
		if all = append(all, name); file.isMultivariant() {
			multivariant = append(multivariant, name)
		}
	}
	if len(multivariant) > 0 {
		all = multivariant
	}
	if len(all) != 1 {
		return nil, fmt.Errorf("%s has %d candidates %q for the top playlist, expected 1; name it with --playlist", l.directory, len(all), all)
	}
	return l.findEntry(all[0])
}

func (l *Layout) addMediaPlaylist(reference playlistReference) error {
	if err := l.addAuxiliary(span{path: reference.path, size: wholeFile, origin: l.entry}); err != nil {
		return err
	}
	file, err := readPlaylistFile(l.resolvePath(reference.path), reference.path)
	if err != nil {
		return err
	}
	media, err := file.parseMediaPlaylist()
	if err != nil {
		return err
	}
	l.keyPaths = append(l.keyPaths, media.keyPaths...)
	for _, section := range media.initSections {
		if err := l.addAuxiliary(section); err != nil {
			return err
		}
	}
	for index := range media.segments {
		if err := l.measureSpan(&media.segments[index]); err != nil {
			return err
		}
	}
	// An I-frame playlist repeats bytes of other tracks. Any bytes that it alone
	// lists are added by addAuxiliaryTrack.
	if reference.kind != manifest.Auxiliary {
		l.tracks = append(l.tracks, trackLayout{name: reference.path, kind: reference.kind, spans: media.segments})
	}
	return nil
}

func (l *Layout) addAuxiliary(added span) error {
	if err := l.measureSpan(&added); err != nil {
		return err
	}
	added.origin = ""
	if !slices.Contains(l.auxiliary, added) {
		l.auxiliary = append(l.auxiliary, added)
	}
	return nil
}

// measureSpan records the size of the span's file, and checks the span against it.
func (l *Layout) measureSpan(measured *span) error {
	fileSize, found := l.fileSizes[measured.path]
	if !found {
		info, err := os.Stat(l.resolvePath(measured.path))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%s: %s is missing from %s", measured.origin, measured.path, l.directory)
		case err != nil:
			return fmt.Errorf("%s: %w", measured.origin, err)
		case !info.Mode().IsRegular() || info.Size() == 0:
			return fmt.Errorf("%s: %s is empty or is not a regular file", measured.origin, measured.path)
		}
		fileSize = info.Size()
		l.fileSizes[measured.path] = fileSize
	}
	if measured.size == wholeFile {
		measured.size = fileSize
	}
	if measured.offset > fileSize-measured.size {
		return fmt.Errorf("%s: byte range %d@%d ends after %s, which has %d bytes", measured.origin, measured.size, measured.offset, measured.path, fileSize)
	}
	return nil
}

func (l *Layout) markPremium(playlistPaths []string) error {
	var names []string
	for _, track := range l.tracks {
		names = append(names, track.name)
	}
	premiumTracks := map[string]string{}
	for _, playlistPath := range playlistPaths {
		index := slices.Index(names, path.Clean(filepath.ToSlash(playlistPath)))
		if index < 0 {
			return fmt.Errorf("premium playlist %q is not one of the media playlists %q", playlistPath, names)
		}
		l.tracks[index].premium = true
		for _, span := range l.tracks[index].spans {
			premiumTracks[span.path] = names[index]
		}
	}
	for _, track := range l.tracks {
		for _, span := range track.spans {
			if premiumTrack, found := premiumTracks[span.path]; found && !track.premium {
				return fmt.Errorf("%s: %s is also in the premium playlist %s; an origin restricts whole files", span.origin, span.path, premiumTrack)
			}
		}
	}
	return nil
}

// addAuxiliaryTrack appends the auxiliary track, with every byte that no span
// covers, such as the index at the end of a single-file rendition. A player may
// read any range of a file.
func (l *Layout) addAuxiliaryTrack() {
	spansByPath := map[string][]span{}
	for _, track := range append(slices.Clip(l.tracks), trackLayout{spans: l.auxiliary}) {
		for _, span := range track.spans {
			spansByPath[span.path] = append(spansByPath[span.path], span)
		}
	}
	for _, filePath := range slices.Sorted(maps.Keys(l.fileSizes)) {
		spans := append(spansByPath[filePath], span{offset: l.fileSizes[filePath]})
		slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.offset, b.offset) })
		var coveredSize int64
		for _, next := range spans {
			if next.offset > coveredSize {
				l.auxiliary = append(l.auxiliary, span{path: filePath, offset: coveredSize, size: next.offset - coveredSize})
			}
			coveredSize = max(coveredSize, next.offset+next.size)
		}
	}
	l.tracks = append(l.tracks, trackLayout{name: auxiliaryTrackName, kind: manifest.Auxiliary, spans: l.auxiliary})
}
