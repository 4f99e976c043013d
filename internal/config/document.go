package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/pelletier/go-toml/v2"

	"github.com/relaymesh/relaymesh/internal/identity"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// DocumentVersion is the value of Document.Version.
const DocumentVersion = 1

const (
	// maxDocumentPeers bounds each list of peers, since a relay dials each entry.
	maxDocumentPeers  = 1000
	maxReportedErrors = 10
)

// Document is the content of the setting source: the settings that a fleet shares. Its lists extend those of Settings.
type Document struct {
	Peers         []string `toml:"peer" json:"peer"`
	DeniedPeers   []string `toml:"deny-peer" json:"deny-peer"`
	DeniedClients []string `toml:"deny-client" json:"deny-client"`
	BlockedNames  []string `toml:"block" json:"block"`
	// Version is required, so that an empty or foreign response does not lift every block. It is written after the lists, so that a cut loses it first.
	Version int `toml:"version" json:"version"`
	// Relays is keyed by a relay's name, or a pattern of path.Match.
	Relays map[string]RelaySection `toml:"relay,omitempty" json:"relay"`
}

// RelaySection holds the settings of some relays.
type RelaySection struct {
	Peers []string `toml:"peer" json:"peer"`
}

// ParseDocument reads TOML, or JSON if content begins with a brace. With isDev, peers must be on loopback.
func ParseDocument(content []byte, isDev bool) (*Document, error) {
	var document Document
	if err := decodeDocument(content, &document); err != nil {
		return nil, err
	}
	if document.Version != DocumentVersion {
		return nil, fmt.Errorf("version is %d or missing, expected version = %d", document.Version, DocumentVersion)
	}
	var errs []error
	recordError := func(key string, err error) {
		if err != nil && len(errs) < maxReportedErrors {
			errs = append(errs, keyError{key, err})
		}
	}
	validateSection := func(keyPrefix string, lists Settings) {
		if len(lists.Peers) > maxDocumentPeers {
			recordError(keyPrefix+"peer", fmt.Errorf("expected at most %d entries, got %d", maxDocumentPeers, len(lists.Peers)))
			lists.Peers = nil
		}
		lists.validateLists(func(key string, err error) { recordError(keyPrefix+key, err) })
	}
	validateSection("", Settings{Dev: isDev, Peers: document.Peers, DeniedPeers: document.DeniedPeers, DeniedClients: document.DeniedClients, BlockedNames: document.BlockedNames})
	for _, pattern := range slices.Sorted(maps.Keys(document.Relays)) {
		_, err := path.Match(pattern, "")
		recordError(fmt.Sprintf("relay.%q", pattern), err)
		validateSection(fmt.Sprintf("relay.%q.", pattern), Settings{Dev: isDev, Peers: document.Relays[pattern].Peers})
	}
	if len(errs) > 0 {
		return nil, errors.Join(errs...)
	}
	return &document, nil
}

func decodeDocument(content []byte, document *Document) error {
	if bytes.HasPrefix(bytes.TrimSpace(content), []byte("{")) {
		// encoding/json would take the last of two members "block" or "Block", and so lift a block.
		return json.Unmarshal(content, document, json.RejectUnknownMembers(true))
	}
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(document)
	if missing, hasUnknownKey := errors.AsType[*toml.StrictMissingError](err); hasUnknownKey {
		line, _ := missing.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q, expected version, peer, deny-peer, deny-client and block, and then only peer in [relay.NAME] tables",
			line, strings.Join(missing.Errors[0].Key(), "."))
	} else if err != nil {
		line, message := DescribeDecodeError(err)
		return fmt.Errorf("line %d: %s", line, message)
	}
	var tables map[string]any
	if err := toml.Unmarshal(content, &tables); err != nil {
		return err
	}
	return checkRepeatedKeys(tables)
}

// checkRepeatedKeys refuses two keys of table, or of one of its relay sections, that differ only in case.
// The decoder gives both to one field, so the second list would replace the first.
func checkRepeatedKeys(table map[string]any) error {
	keysByField := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if other, isRepeated := keysByField[strings.ToLower(key)]; isRepeated {
			return fmt.Errorf("the keys %q and %q are the same setting, expected one list", other, key)
		}
		keysByField[strings.ToLower(key)] = key
	}
	sections, _ := table[keysByField["relay"]].(map[string]any)
	for pattern, section := range sections {
		sectionTable, _ := section.(map[string]any)
		if err := checkRepeatedKeys(sectionTable); err != nil {
			return fmt.Errorf("relay.%q: %w", pattern, err)
		}
	}
	return nil
}

// ExtendSettings returns settings with the lists of d added, sorted and without duplicates. d may be nil.
func (d *Document) ExtendSettings(settings Settings) Settings {
	if d == nil {
		d = &Document{}
	}
	peerLists := [][]string{settings.Peers, d.Peers}
	for pattern, section := range d.Relays {
		if isMatch, _ := path.Match(pattern, settings.Name); isMatch { // ParseDocument has checked the pattern.
			peerLists = append(peerLists, section.Peers)
		}
	}
	settings.Peers, settings.DeniedPeers = mergeLists(peerLists...), mergeLists(settings.DeniedPeers, d.DeniedPeers)
	settings.DeniedClients = mergeLists(settings.DeniedClients, d.DeniedClients)
	blockedNames := slices.Concat(settings.BlockedNames, d.BlockedNames)
	for index, name := range blockedNames {
		blockedNames[index] = v1.NormalizePath(name)
	}
	settings.BlockedNames = mergeLists(blockedNames)
	return settings
}

// HasLinks reports whether the section of any relay has a peer. d may be nil.
func (d *Document) HasLinks() bool {
	return d != nil && slices.ContainsFunc(slices.Collect(maps.Values(d.Relays)), func(section RelaySection) bool { return len(section.Peers) > 0 })
}

func mergeLists(lists ...[]string) []string {
	merged := slices.Concat(lists...)
	slices.Sort(merged)
	return slices.Compact(merged)
}

// validateLists checks the lists that a Document can extend.
func (s *Settings) validateLists(recordError func(key string, err error)) {
	for index, address := range s.Peers {
		recordError("peer", s.validatePeerAddress(address, s.Peers[:index]))
	}
	for _, name := range s.DeniedPeers {
		recordError("deny-peer", identity.ValidateName(name))
	}
	if slices.Contains(s.DeniedClients, "") {
		recordError("deny-client", errors.New("expected a name, got an empty string"))
	}
	for _, name := range s.BlockedNames {
		if normalized := v1.NormalizePath(name); normalized == "" {
			recordError("block", fmt.Errorf("%q would block every name, expected a name or its leading segments", name))
		} else if err := v1.CheckName([]byte(normalized)); err != nil {
			recordError("block", fmt.Errorf("%.200q: %w", name, err))
		}
	}
}

// IsURL reports whether the value of source or token-key is a URL and not the path of a file.
func IsURL(location string) bool { return strings.Contains(location, "://") }

// CheckSourceURL refuses a URL whose content anyone on the network could replace. Its error omits the URL, which may hold a password.
func CheckSourceURL(location string) error {
	parsed, err := url.Parse(location)
	if err != nil || parsed.Host == "" || parsed.Scheme != "https" && (parsed.Scheme != "http" || !IsLoopbackHost(parsed.Hostname())) {
		return errors.New("expected the path of a file, an https:// URL, or an http:// URL of a loopback host")
	}
	return nil
}

const (
	// minPollInterval keeps a mistake of units from flooding a server.
	minPollInterval = 100 * time.Millisecond
	maxPeerDNSLinks = 100
)

func (s *Settings) validateSources(recordError func(key string, err error)) {
	if IsURL(s.Source) {
		recordError("source", CheckSourceURL(s.Source))
	}
	for _, location := range s.TokenKeys {
		if IsURL(location) {
			recordError("token-key", CheckSourceURL(location))
		}
	}
	for key, interval := range map[string]Duration{"source-interval": s.SourceInterval, "peer-dns-interval": s.PeerDNSInterval} {
		if time.Duration(interval) < minPollInterval {
			recordError(key, fmt.Errorf("expected at least %v, got %v", minPollInterval, time.Duration(interval)))
		}
	}
	if s.PeerDNSLinks < 1 || s.PeerDNSLinks > maxPeerDNSLinks {
		recordError("peer-dns-links", fmt.Errorf("expected 1 to %d, got %d", maxPeerDNSLinks, s.PeerDNSLinks))
	}
	if server, err := netip.ParseAddrPort(s.DNSServer); s.DNSServer != "" && (err != nil || server.Port() == 0) {
		recordError("dns-server", fmt.Errorf("expected IP:PORT, such as 127.0.0.1:8600, got %q", s.DNSServer))
	}
}

// CheckPeerAddress returns an error unless address is a valid entry of peer.
func CheckPeerAddress(address string) error { return new(Settings).validatePeerAddress(address, nil) }
