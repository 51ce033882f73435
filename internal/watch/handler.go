package watch

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/httpserver"
	"github.com/novellastream/chunkpay/internal/origin"
	"github.com/novellastream/chunkpay/manifest"
)

// keySize is the size of an AES-128 key.
const keySize = 16

// NewHandler returns the handler that serves the title's files at their own paths.
func (v *Viewer) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", http.RedirectHandler(v.FormatEntryURL(""), http.StatusFound))
	mux.HandleFunc("GET /{path...}", v.serveFile)
	return httpserver.RestrictToLoopback(mux)
}

func (v *Viewer) serveFile(writer http.ResponseWriter, request *http.Request) {
	filePath := request.PathValue("path")
	// ServeContent reads several ranges in a goroutine that may outlive it. No
	// player asks for several, and a server may ignore the header.
	if strings.Contains(request.Header.Get("Range"), ",") {
		request.Header.Del("Range")
	}
	response := &deferredResponse{ResponseWriter: writer}
	content, err := v.openContent(request, filePath)
	if err == nil {
		writer.Header().Set("Content-Type", origin.FindContentType(filePath))
		reader := &errorRecorder{ReadSeeker: content}
		http.ServeContent(response, request, "", time.Time{}, reader)
		err = reader.err
	}
	if err == nil || request.Context().Err() != nil {
		response.sendHeader()
		return
	}
	status := http.StatusBadGateway
	switch {
	case errors.Is(err, manifest.ErrForbidden):
		status = http.StatusForbidden
	case errors.Is(err, manifest.ErrNotListed):
		status = http.StatusNotFound
	default:
		v.logger.Warn("cannot serve a file", "path", filePath, "error", err)
	}
	if response.isHeaderSent {
		// Only a broken connection tells the player that the body is incomplete.
		panic(http.ErrAbortHandler)
	}
	writer.Header().Del("Content-Range")
	http.Error(writer, err.Error(), status)
}

func (v *Viewer) openContent(request *http.Request, filePath string) (io.ReadSeeker, error) {
	track, isTrack := v.FindTrack(filePath)
	// Refusing the playlist, rather than the first segment, makes ffmpeg skip the
	// rendition and play the others.
	if isTrack && v.Title.Tracks()[track].Premium && !v.isEntitled() {
		return nil, fmt.Errorf("%s is a premium rendition, which needs an entitlement that has not expired: %w", filePath, manifest.ErrForbidden)
	}
	if isTrack || filePath == v.Title.Entry() || strings.EqualFold(path.Ext(filePath), ".m3u8") {
		data, err := v.ReadPlaylist(request.Context(), filePath)
		return bytes.NewReader(data), err
	}
	file, err := v.Open(request.Context(), filePath, 0)
	if !errors.Is(err, manifest.ErrNotListed) || manifest.ValidatePath(filePath) != nil {
		return file, err
	}
	// Decryption keys are not in the manifest, so that no peer holds them. They
	// are the only unlisted files that pass, and their size identifies them.
	key := make([]byte, keySize+1)
	size, keyErr := v.source.ReadRange(request.Context(), filePath, 0, key)
	if keyErr != nil && !errors.Is(keyErr, fs.ErrNotExist) {
		return nil, keyErr
	}
	if size != keySize {
		return nil, err
	}
	return bytes.NewReader(key[:size]), nil
}

// errorRecorder keeps the read error that http.ServeContent discards.
type errorRecorder struct {
	io.ReadSeeker
	err error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	size, err := r.ReadSeeker.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return size, err
}

// deferredResponse holds the status back until the first byte of the body, so
// that a failure of the first chunk can still become an error status.
type deferredResponse struct {
	http.ResponseWriter
	status       int
	isHeaderSent bool
}

func (r *deferredResponse) WriteHeader(status int) { r.status = status }

func (r *deferredResponse) Write(data []byte) (int, error) {
	r.sendHeader()
	return r.ResponseWriter.Write(data)
}

func (r *deferredResponse) sendHeader() {
	if !r.isHeaderSent && r.status != 0 {
		r.ResponseWriter.WriteHeader(r.status)
	}
	r.isHeaderSent = true
}
