package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
)

// Options selects what ScanTitle reads. Every field is optional.
type Options struct {
	// Entries lists the top playlists and MPDs. By default they are the directory's
	// only top playlist and its only MPD.
	Entries []string
	// Premium lists the renditions that need an entitlement: paths of media
	// playlists, and results of manifest.FormatRepresentationName or FormatPeriodName.
	Premium []string
	// BaseURLs lists the URLs under which absolute URIs name the title's directory.
	// By default they are inferred from the files that exist.
	BaseURLs []string
	// OriginDirectory may hold an earlier publication of the title, whose number Sign then exceeds.
	OriginDirectory string
}

// span is a byte range of a file, and its play time.
type span struct {
	path            string
	offset, size    int64
	start, duration time.Duration
	source          location
}

// location is a line of a playlist, for error messages.
type location struct {
	path string
	line int
}

func (l location) String() string { return fmt.Sprintf("%s:%d", l.path, l.line) }

// document is a playlist or an MPD of the title.
type document struct {
	*playlist.Document
	path string
	// url is what its references are relative to. It is relative to the title's
	// directory, unless the parent playlist names the document by an absolute URI.
	url *url.URL
	// complete also has the references of gaps and preload hints.
	complete *playlist.Document
}

// ScanTitle reads the playlists and MPDs under directory, and checks that every
// byte of the title that they refer to exists.
func ScanTitle(directory string, options Options) (*Layout, error) {
	realPath, err := resolveRealPath(directory)
	if err != nil {
		return nil, err
	}
	layout := &Layout{directory: titleDirectory(realPath), fileSizes: map[string]int64{}, auxiliarySet: map[byteRange]bool{}}
	layout.premiumNames, layout.originDirectory = options.Premium, options.OriginDirectory
	if err := layout.setBaseURLs(options.BaseURLs); err != nil {
		return nil, err
	}
	entries, err := layout.readEntries(options.Entries)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		layout.entries = append(layout.entries, entry.path)
		if err := layout.addDocument(entry, manifest.Video); err != nil {
			return nil, err
		}
	}
	return layout, layout.assignTracks()
}

// readEntries returns the entries with HLS first, so that its tracks have the
// same names with and without an MPD.
func (l *Layout) readEntries(paths []string) ([]document, error) {
	isExplicit := len(paths) > 0
	if !isExplicit {
		files, err := os.ReadDir(string(l.directory))
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			// macOS writes "._NAME" metadata files beside the real ones on some volumes.
			if !file.IsDir() && file.Name()[0] != '.' && playlist.IsPath(file.Name()) {
				paths = append(paths, file.Name())
			}
		}
	}
	var multivariant, media, mpds []document
	var mediaErr error
	for _, entryPath := range paths {
		entryPath = path.Clean(filepath.ToSlash(entryPath))
		if err := manifest.ValidatePath(entryPath); err != nil {
			return nil, fmt.Errorf("top playlist: %w", err)
		}
		switch entry, err := l.readDocument(entryPath, &url.URL{Path: entryPath}, nil); {
		case errors.Is(err, playlist.ErrUndefinedImport) && !isExplicit:
			mediaErr = err
		case err != nil:
			return nil, err
		case entry.IsMPD():
			mpds = append(mpds, entry)
		case entry.IsMultivariant:
			multivariant = append(multivariant, entry)
		default:
			media = append(media, entry)
		}
	}
	if isExplicit {
		return slices.Concat(multivariant, media, mpds), nil
	}
	if multivariant != nil {
		media = multivariant
	} else if mediaErr != nil {
		return nil, mediaErr
	}
	for _, candidates := range [][]document{media, mpds} {
		if len(candidates) > 1 {
			var names []string
			for _, candidate := range candidates {
				names = append(names, candidate.path)
			}
			return nil, fmt.Errorf("%s has %d candidates %q for the top playlist; name one or more with --playlist", l.directory, len(names), names)
		}
	}
	if media == nil && mpds == nil {
		return nil, fmt.Errorf("%s has no .m3u8 or .mpd file; name the top playlist with --playlist", l.directory)
	}
	return append(media, mpds...), nil
}

func (l *Layout) readDocument(titlePath string, documentURL *url.URL, imports map[string]string) (document, error) {
	data, err := l.directory.readText(titlePath)
	if err != nil {
		return document{}, err
	}
	parsed, err := playlist.Parse(titlePath, data, playlist.Environment{Imports: imports, Query: documentURL.Query()})
	if err != nil {
		return document{}, err
	}
	complete := *parsed
	parsed.References = slices.DeleteFunc(slices.Clone(parsed.References), func(reference playlist.Reference) bool { return reference.IsPlaceholder })
	return document{parsed, titlePath, documentURL, &complete}, nil
}

// addDocument adds a document and all that it refers to. kind applies to a media playlist.
func (l *Layout) addDocument(added document, kind manifest.Kind) error {
	if added.IsLive && added.IsMPD() {
		return fmt.Errorf(`%s is a live MPD (it has type="dynamic"); only complete titles can be published`, added.path)
	}
	if added.IsLive {
		return fmt.Errorf("%s is a live playlist (it has no #EXT-X-ENDLIST); only complete titles can be published", added.path)
	}
	if !slices.ContainsFunc(added.References, func(reference playlist.Reference) bool { return reference.Role.IsMedia() }) {
		return fmt.Errorf("%s lists no segments or renditions", added.path)
	}
	self := span{path: added.path, size: playlist.WholeFile}
	if err := l.measureSpan(&self); err != nil {
		return err
	}
	l.addAuxiliary(self)
	paths, err := l.mapReferences(added)
	if err != nil {
		return err
	}
	if added.IsMultivariant {
		l.ladders = append(l.ladders, ladder{added, paths, paths})
		return l.addMediaPlaylists(added, paths)
	}
	if !added.IsMPD() {
		l.addKeyTable(added, paths)
	}
	trackNames, err := l.nameRepresentations(added)
	if err != nil {
		return err
	}
	listedNames := make([]string, len(paths))
	for index, reference := range added.References {
		if paths[index] == "" {
			continue
		}
		name := added.path
		if added.IsMPD() {
			name, kind = trackNames[reference.Representation], reference.Kind
		}
		listedNames[index] = name
		listed := span{paths[index], reference.Offset, reference.Size, reference.Start, reference.Duration, location{added.path, reference.Line}}
		err := l.measureSpan(&listed)
		switch {
		case reference.IsOptional && errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return fmt.Errorf("%v: %w", listed.source, err)
		case reference.Role == playlist.Init:
			if l.addAuxiliary(listed); reference.IsOptional && !added.IsMPD() {
				l.parts = append(l.parts, listed)
			}
		case kind != manifest.Auxiliary:
			// Trick play repeats bytes of other tracks. Any bytes that it alone lists are added with the unlisted ranges.
			if err := l.addSegment(name, kind, listed, reference.IsIndexed); err != nil {
				return fmt.Errorf("%v: %w", listed.source, err)
			}
		case !added.IsMPD():
			l.trickPlay = append(l.trickPlay, listed)
		}
	}
	if added.IsMPD() {
		l.ladders = append(l.ladders, ladder{added, listedNames, paths})
	}
	return nil
}

// addMediaPlaylists adds the variants, then the alternate renditions, then the trick play playlists.
func (l *Layout) addMediaPlaylists(parent document, paths []string) error {
	kinds := map[string]manifest.Kind{}
	var variants, alternates, trickPlay []int
	for index, reference := range parent.References {
		switch {
		case paths[index] == "":
			continue
		case reference.Role != playlist.Rendition:
			return fmt.Errorf("%s:%d: a multivariant playlist cannot list segments", parent.path, reference.Line)
		case reference.Kind == manifest.Video:
			variants = append(variants, index)
		case reference.Kind == manifest.Auxiliary:
			trickPlay = append(trickPlay, index)
		default:
			alternates = append(alternates, index)
		}
		// An audio-only variant is also an alternate rendition.
		if kind := kinds[paths[index]]; kind == 0 || kind == manifest.Auxiliary || reference.Kind == manifest.Audio {
			kinds[paths[index]] = reference.Kind
		}
	}
	for _, index := range slices.Concat(variants, alternates, trickPlay) {
		if _, isAdded := l.fileSizes[paths[index]]; isAdded {
			continue
		}
		reference := parent.References[index]
		child, err := l.readDocument(paths[index], playlist.Resolve(parent.url, reference.URL), parent.Variables)
		if err == nil && (child.IsMultivariant || child.IsMPD()) {
			err = fmt.Errorf("%s is not a media playlist", child.path)
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", parent.path, reference.Line, err)
		}
		if err := l.addDocument(child, kinds[child.path]); err != nil {
			return err
		}
	}
	return nil
}

// measureSpan records the size of the span's file, and checks the span against it.
func (l *Layout) measureSpan(measured *span) (err error) {
	fileSize, found := l.fileSizes[measured.path]
	if !found {
		if fileSize, err = l.directory.measureFile(measured.path); err != nil {
			return err
		}
		l.fileSizes[measured.path] = fileSize
	}
	if measured.size == playlist.WholeFile {
		measured.size = max(1, fileSize-measured.offset)
	}
	if measured.offset > fileSize-measured.size {
		return fmt.Errorf("byte range %d@%d ends after %s, which has %d bytes", measured.size, measured.offset, measured.path, fileSize)
	}
	return nil
}
