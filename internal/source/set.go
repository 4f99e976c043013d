package source

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/httpclient"
)

const (
	requestTimeout = 10 * time.Second
	maxRedirects   = 5
	// refreshTimeout is how long a reload, which may revoke something, waits for the sources that it has already.
	refreshTimeout = time.Second
	// keyInterval is how often a JWKS URL is polled.
	keyInterval = 5 * time.Minute
	// firstRetryInterval applies until a source has been loaded, and retryInterval after any later failure.
	firstRetryInterval = time.Second
	retryInterval      = 10 * time.Second
	// maxConnectionAge ends a connection that polls keep busy. Its server may be one that DNS no longer names, and that gets no new blocks.
	maxConnectionAge = time.Minute
)

// Set has the sources of one version of a relay's settings. It is safe for concurrent use.
type Set struct {
	settings config.Settings
	keys     config.KeyMaterial
	sources  []*source
	// inherited are those that an earlier Set has polled.
	inherited  []*source
	client     *http.Client
	keyLimiter *keyLimiter
	// reconnection closes the connections of client.
	reconnection rate.Sometimes
}

// LoadSet polls the sources of settings once. One that previous, which may be nil, has too keeps its content after a
// failure or refreshTimeout, which is no error. The Set is valid even with an error.
// A poll that ctx ends is no error: FollowSources repeats it.
func LoadSet(ctx context.Context, settings config.Settings, keys config.KeyMaterial, previous *Set) (*Set, error) {
	s := &Set{settings: settings, keys: keys, client: newClient(keys), keyLimiter: newKeyLimiter()}
	s.reconnection.Interval = maxConnectionAge
	var polls sync.WaitGroup
	errs := make([]error, 1+len(settings.TokenKeys))
	addSource := func(setting, location string) {
		if found := previous.findSource(setting, location); found != nil {
			s.sources, s.inherited = append(s.sources, found), append(s.inherited, found)
			polls.Go(func() { s.refreshSource(ctx, found) })
			return
		}
		added, index := newSource(setting, location, settings.Dev), len(s.sources)
		s.sources = append(s.sources, added)
		polls.Go(func() {
			if status := s.pollSource(ctx, added); status.Error != "" {
				errs[index] = fmt.Errorf("%s %s: %s", setting, status.Location, status.Error)
			}
		})
	}
	if settings.Source != "" {
		addSource(SettingSource, settings.Source)
	}
	for _, location := range settings.TokenKeys {
		if config.IsURL(location) && s.findSource(SettingTokenKey, location) == nil {
			addSource(SettingTokenKey, location)
		}
	}
	polls.Wait()
	return s, errors.Join(errs...)
}

// newClient presents the relay's certificate to a server that asks for one.
func newClient(keys config.KeyMaterial) *http.Client {
	httpTransport := httpclient.NewTransport()
	httpTransport.TLSClientConfig.RootCAs = keys.SourceRoots
	if keys.Credentials != nil {
		httpTransport.TLSClientConfig.Certificates = []tls.Certificate{keys.Credentials.Certificate}
	}
	return &http.Client{Transport: httpTransport, Timeout: requestTimeout, CheckRedirect: func(request *http.Request, earlier []*http.Request) error {
		request.Header.Del("Referer") // It has the query of the source's URL.
		if len(earlier) > maxRedirects || request.URL.Scheme != "https" {
			return fmt.Errorf("expected at most %d redirects, each to an https:// URL", maxRedirects)
		}
		return nil
	}}
}

func (s *Set) findSource(setting, location string) *source {
	for index := 0; s != nil && index < len(s.sources); index++ {
		if status, _ := s.sources[index].getState(); status.Setting == setting && s.sources[index].location == location {
			return s.sources[index]
		}
	}
	return nil
}

// FollowSources polls in the background until ctx ends, and calls onChange after each new content.
func (s *Set) FollowSources(ctx context.Context, logger *slog.Logger, onChange func()) {
	context.AfterFunc(ctx, s.client.CloseIdleConnections)
	for _, followed := range s.sources {
		changeCount := followed.getChangeCount()
		go func() {
			status, loaded := followed.getState()
			if slices.Contains(s.inherited, followed) || status.Digest == "" && status.Error == "" {
				followed.requestPoll()
			} else {
				logPoll(logger, Status{}, status, loaded)
			}
			for s.waitForPoll(ctx, followed, status) {
				previous, previousCount := status, changeCount
				status = s.pollSource(ctx, followed)
				if changeCount = followed.getChangeCount(); changeCount != previousCount {
					onChange()
				}
				_, loaded = followed.getState()
				logPoll(logger, previous, status, loaded)
			}
		}()
	}
}

func (s *Set) pollSource(ctx context.Context, polled *source) Status {
	s.reconnection.Do(s.client.CloseIdleConnections)
	return polled.pollContent(ctx, s.client)
}

// refreshSource returns within refreshTimeout, also if another poll holds the source. Nothing changes after that.
func (s *Set) refreshSource(ctx context.Context, refreshed *source) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	go func() {
		defer cancel()
		s.pollSource(ctx, refreshed)
	}()
	<-ctx.Done()
}

func (s *Set) waitForPoll(ctx context.Context, followed *source, status Status) bool {
	interval := time.Duration(s.settings.SourceInterval)
	if status.Setting == SettingTokenKey {
		interval = keyInterval
	}
	if status.Digest == "" {
		interval = min(interval, firstRetryInterval)
	} else if status.Error != "" {
		interval = min(interval, retryInterval)
	}
	select {
	case <-ctx.Done():
	case <-followed.wakeUp:
	case <-time.After(interval):
	}
	return ctx.Err() == nil
}

func logPoll(logger *slog.Logger, previous, current Status, loaded content) {
	logger = logger.With("setting", current.Setting, "location", current.Location)
	switch {
	case current.Error != "" && current.Error != previous.Error:
		logger.Error("a source failed; its last good content, if any, stays in effect", "error", current.Error)
	case current.Digest != previous.Digest:
		logger.Info("source applied", "digest", current.Digest)
		for _, reason := range loaded.skipReasons {
			logger.Warn("skipped an unusable token key", "error", reason)
		}
	case current.Error != previous.Error:
		logger.Info("the source works again")
	}
}

func (s *source) requestPoll() {
	select {
	case s.wakeUp <- struct{}{}:
	default:
	}
}

// refreshKeys is called for a token that no key has signed, since its issuer may have rotated them.
func (s *Set) refreshKeys(keyID string) {
	if s.keyLimiter.allowPoll(keyID) {
		for _, polled := range s.sources {
			if status, _ := polled.getState(); status.Setting == SettingTokenKey {
				polled.requestPoll()
			}
		}
	}
}

// ListStatuses returns the status of each source.
func (s *Set) ListStatuses() (statuses []Status) {
	for _, listed := range s.sources {
		status, _ := listed.getState()
		statuses = append(statuses, status)
	}
	return statuses
}

// State is what applies at a relay.
type State struct {
	Settings config.Settings
	Keys     config.KeyMaterial
	// LacksDocument and LacksKeys are set while the source, or a JWKS URL, has never been loaded.
	LacksDocument, LacksKeys bool
	// HasLinks is set if the document gives some relay a peer, so that this relay is not the whole fleet.
	HasLinks bool
}

// BuildState extends the relay's own settings and keys by the last good content of each source.
func (s *Set) BuildState() State {
	state, document := State{Keys: s.keys}, (*config.Document)(nil)
	for _, merged := range s.sources {
		if status, loaded := merged.getState(); status.Setting == SettingSource {
			document, state.LacksDocument = loaded.document, status.Digest == ""
		} else {
			state.Keys.Policy.Keys, state.LacksKeys = slices.Concat(state.Keys.Policy.Keys, loaded.keys), state.LacksKeys || status.Digest == ""
			state.Keys.Policy.OnUnknownKey = s.refreshKeys
		}
	}
	state.Settings, state.HasLinks = document.ExtendSettings(s.settings), document.HasLinks()
	state.Keys.Policy.DeniedSubjects = state.Settings.DeniedClients
	if s.keys.Credentials != nil {
		state.Keys.Credentials = s.keys.Credentials.DenyPeers(state.Settings.DeniedPeers)
	}
	return state
}
