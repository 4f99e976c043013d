// Package source follows the files and URLs from which a relay takes its fleet's settings and its token keys. docs/fleet.md describes them.
package source

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/textfile"
)

// Values of Status.Setting.
const (
	SettingSource   = "source"
	SettingTokenKey = "token-key"
)

const (
	maxContentBytes = 16 << 20
	// digestBytes gives the first 12 digits that sha256sum prints.
	digestBytes = 6
)

// Status describes one source.
type Status struct {
	Setting string `json:"setting"`
	// Location is the path, or the URL without its credentials and query.
	Location string `json:"location"`
	// Digest begins the SHA-256 of the content in effect. It is empty until that has been loaded.
	Digest string `json:"digest,omitempty"`
	// SuccessTime is that of the last poll without an error.
	SuccessTime time.Time `json:"success_time,omitzero"`
	// Error is that of the latest poll.
	Error string `json:"error,omitempty"`
}

// content is the last good state of a source, which has only one of document and keys.
type content struct {
	document *config.Document
	keys     auth.KeySet
	// skipReasons has an error for each unusable key.
	skipReasons []error
	entityTag   string
}

// source is safe for concurrent use.
type source struct {
	location string
	isDev    bool
	wakeUp   chan struct{}
	// pollTurn has an element during a poll, which keeps a slow response from replacing a later one.
	pollTurn chan struct{}

	mutex   sync.Mutex // Guards the fields below.
	status  Status
	content content
	// changeCount counts the contents. A digest would not show that another poll has come between two equal ones.
	changeCount int
}

func newSource(setting, location string, isDev bool) *source {
	status := Status{Setting: setting, Location: location}
	if parsed, err := url.Parse(location); err == nil && config.IsURL(location) {
		status.Location = (&url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path}).String()
	}
	return &source{location: location, isDev: isDev, wakeUp: make(chan struct{}, 1), pollTurn: make(chan struct{}, 1), status: status}
}

func (s *source) getState() (Status, content) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status, s.content
}

func (s *source) getChangeCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changeCount
}

// pollContent returns the status after the poll. One that ctx has cancelled changes nothing.
func (s *source) pollContent(ctx context.Context, client *http.Client) Status {
	s.pollTurn <- struct{}{}
	defer func() { <-s.pollTurn }()
	previous, loaded := s.getState()
	data, entityTag, err := s.readContent(ctx, client, loaded.entityTag)
	digest := previous.Digest
	if sum := sha256.Sum256(data); data != nil {
		digest = hex.EncodeToString(sum[:digestBytes])
	}
	if err == nil && digest != previous.Digest {
		loaded, err = s.parseContent(previous.Setting, data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
	case err != nil:
		s.status.Error = err.Error()
	default:
		if digest != previous.Digest {
			s.changeCount++
		}
		s.status.Digest, s.status.SuccessTime, s.status.Error = digest, time.Now().UTC(), ""
		s.content, s.content.entityTag = loaded, entityTag
	}
	return s.status
}

func (s *source) parseContent(setting string, data []byte) (parsed content, err error) {
	if data, err = textfile.DecodeText(data); err != nil {
		return content{}, err
	}
	if setting == SettingSource {
		parsed.document, err = config.ParseDocument(data, s.isDev)
	} else if parsed.keys, parsed.skipReasons, err = auth.ParseKeys(data, auth.OperationVerify); err != nil {
		err = fmt.Errorf("expected a JWK set: %w", err)
	}
	return parsed, err
}

// readContent returns nil without an error if the content still has entityTag.
func (s *source) readContent(ctx context.Context, client *http.Client, entityTag string) (data []byte, nextTag string, err error) {
	if !config.IsURL(s.location) {
		file, err := os.Open(s.location)
		if err != nil {
			return nil, "", err
		}
		defer file.Close()
		data, err = readBounded(file)
		return data, "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.location, nil)
	if err != nil {
		return nil, "", err
	}
	if entityTag != "" {
		request.Header.Set("If-None-Match", entityTag)
	}
	response, err := client.Do(request)
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL { // The URL may hold a secret.
		return nil, "", urlError.Err
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode == http.StatusNotModified && entityTag != "":
		return nil, entityTag, nil
	case response.StatusCode != http.StatusOK:
		return nil, "", fmt.Errorf("HTTP %d, expected 200", response.StatusCode)
	}
	// Unlike JSON, TOML has no end marker: its first lines are a valid document without the later blocks.
	if data, err = readBounded(response.Body); err == nil && endsOnlyByClose(response) && !isWholeJSON(data) {
		err = errors.New("the response may be truncated, since only the connection's close ends it: expected Content-Length or chunked encoding")
	}
	return data, response.Header.Get("ETag"), err
}

func isWholeJSON(data []byte) bool {
	text, err := textfile.DecodeText(data)
	return err == nil && json.Valid(text)
}

// endsOnlyByClose reports whether a lost connection looks like the end of the body (RFC 9112, 6.3).
func endsOnlyByClose(response *http.Response) bool {
	return response.ProtoMajor == 1 && response.ContentLength < 0 && len(response.TransferEncoding) == 0 && !response.Uncompressed
}

func readBounded(reader io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(reader, maxContentBytes+1))
	if len(data) > maxContentBytes {
		err = cmp.Or(err, fmt.Errorf("the content exceeds the limit of %d MiB", maxContentBytes>>20))
	}
	return data, err
}
