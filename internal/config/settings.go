// Package config defines the settings of a relay and loads them from a TOML
// file, environment variables and flags, in ascending order of precedence.
//
// A setting has one name: the flag --peer-listen is the key peer-listen and
// the variable RELAYMESH_PEER_LISTEN.
package config

import (
	"cmp"
	"log/slog"
	"time"
)

// DefaultDrainTimeout is the default of Settings.DrainTimeout.
const DefaultDrainTimeout = 1500 * time.Millisecond

// Protocol values.
const (
	// ProtocolV1 offers and decodes v1 only.
	ProtocolV1 = "v1"
	// ProtocolV2 prefers v2 and falls back to v1.
	ProtocolV2 = "v2"
)

// Settings is the configuration of one relay. Addresses have the form HOST:PORT.
type Settings struct {
	Name           string     `toml:"name" env:"RELAYMESH_NAME" placeholder:"NAME" help:"Name of this relay: unique in the mesh, and the name in its certificate."`
	Listen         string     `toml:"listen" env:"RELAYMESH_LISTEN" placeholder:"ADDRESS" help:"UDP and TCP address for clients (default :4443; 127.0.0.1:4443 with --dev)."`
	PeerListen     string     `toml:"peer-listen" env:"RELAYMESH_PEER_LISTEN" placeholder:"ADDRESS" help:"UDP address for peers (default :4444; 127.0.0.1:4444 with --dev)."`
	Peers          []string   `toml:"peer" name:"peer" env:"RELAYMESH_PEER" placeholder:"ADDRESS" help:"Peer address to dial (repeatable)."`
	Protocol       string     `toml:"protocol" env:"RELAYMESH_PROTOCOL" placeholder:"v1|v2" help:"Highest peer protocol to offer (default v2)."`
	AdminListen    string     `toml:"admin-listen" env:"RELAYMESH_ADMIN_LISTEN" placeholder:"ADDRESS" help:"TCP address of the admin HTTP server (default 127.0.0.1:4445)."`
	AdminWrite     bool       `toml:"admin-write" env:"RELAYMESH_ADMIN_WRITE" help:"Let everyone who may use the admin server cordon and uncordon the relay."`
	AdminTokenFile string     `toml:"admin-token-file" env:"RELAYMESH_ADMIN_TOKEN_FILE" placeholder:"FILE" help:"Require one of the tokens in this file, one per line, at the admin server."`
	AdminTLS       bool       `toml:"admin-tls" name:"admin-tls" env:"RELAYMESH_ADMIN_TLS" help:"Serve the admin interface over HTTPS with --tls-cert, and require an admin certificate or token."`
	Dev            bool       `toml:"dev" env:"RELAYMESH_DEV" help:"Use throw-away credentials and refuse any address but loopback."`
	AccessLog      string     `toml:"access-log" env:"RELAYMESH_ACCESS_LOG" placeholder:"FILE" help:"Append a JSON record of each client session to this file, or to standard output for -."`
	LogLevel       slog.Level `toml:"log-level" env:"RELAYMESH_LOG_LEVEL" placeholder:"LEVEL" help:"debug, info, warn or error (default info)."`

	PublicAddress string   `toml:"public-address" env:"RELAYMESH_PUBLIC_ADDRESS" placeholder:"ADDRESS" help:"Address at which clients reach this very relay. Draining relays nearby send clients there (default: none are sent here)."`
	DrainTimeout  Duration `toml:"drain-timeout" env:"RELAYMESH_DRAIN_TIMEOUT" placeholder:"DURATION" help:"How long a drain waits for clients to move to other relays (default 1500ms)."`

	ExternalPeers []string `toml:"external-peer" name:"external-peer" env:"RELAYMESH_EXTERNAL_PEER" placeholder:"NAME" help:"Certificate name of a relay of another implementation, such as moq-relay, that dials this one (repeatable)."`

	TLSCA      string   `toml:"tls-ca" name:"tls-ca" env:"RELAYMESH_TLS_CA" placeholder:"FILE" group:"Credentials" help:"Certificate of the mesh CA (PEM)."`
	TLSCert    string   `toml:"tls-cert" env:"RELAYMESH_TLS_CERT" placeholder:"FILE" group:"Credentials" help:"Certificate of this relay (PEM)."`
	TLSKey     string   `toml:"tls-key" env:"RELAYMESH_TLS_KEY" placeholder:"FILE" group:"Credentials" help:"Private key of --tls-cert (PEM)."`
	PublicCert string   `toml:"public-cert" env:"RELAYMESH_PUBLIC_CERT" placeholder:"FILE" group:"Credentials" help:"Certificate to present to clients instead of --tls-cert (PEM)."`
	PublicKey  string   `toml:"public-key" env:"RELAYMESH_PUBLIC_KEY" placeholder:"FILE" group:"Credentials" help:"Private key of --public-cert (PEM)."`
	TokenKeys  []string `toml:"token-key" name:"token-key" env:"RELAYMESH_TOKEN_KEY" placeholder:"FILE|URL" group:"Credentials" help:"JWK, JWK set or JWKS URL that verifies client tokens (repeatable)."`

	TokenAudiences []string `toml:"token-audience" name:"token-audience" env:"RELAYMESH_TOKEN_AUDIENCE" sep:"none" placeholder:"TEXT" group:"Credentials" help:"Value that the aud claim of a token must have (repeatable; default: only tokens without aud)."`
	TokenIssuers   []string `toml:"token-issuer" name:"token-issuer" env:"RELAYMESH_TOKEN_ISSUER" sep:"none" placeholder:"TEXT" group:"Credentials" help:"Value that the iss claim of a token must have (repeatable; default: any)."`

	DeniedPeers   []string `toml:"deny-peer" name:"deny-peer" env:"RELAYMESH_DENY_PEER" placeholder:"NAME" group:"Credentials" help:"Relay to refuse although its certificate is valid (repeatable)."`
	DeniedClients []string `toml:"deny-client" name:"deny-client" env:"RELAYMESH_DENY_CLIENT" sep:"none" placeholder:"NAME" group:"Credentials" help:"Client to refuse, by the name in its certificate or the sub claim of its token (repeatable)."`

	BlockedNames    []string `toml:"block" name:"block" env:"RELAYMESH_BLOCK" sep:"none" placeholder:"PREFIX" group:"Fleet" help:"Broadcast name to end and refuse, with all names under it (repeatable)."`
	Source          string   `toml:"source" env:"RELAYMESH_SOURCE" placeholder:"FILE|URL" group:"Fleet" help:"File or HTTPS URL with further peers, deny lists and blocked names, which the relay follows."`
	SourceInterval  Duration `toml:"source-interval" env:"RELAYMESH_SOURCE_INTERVAL" placeholder:"DURATION" group:"Fleet" help:"Time between two reads of --source (default 5s)."`
	PeerDNSLinks    int      `toml:"peer-dns-links" name:"peer-dns-links" env:"RELAYMESH_PEER_DNS_LINKS" placeholder:"COUNT" group:"Fleet" help:"Relays to link to for each --peer whose name has several addresses (default 4)."`
	PeerDNSInterval Duration `toml:"peer-dns-interval" name:"peer-dns-interval" env:"RELAYMESH_PEER_DNS_INTERVAL" placeholder:"DURATION" group:"Fleet" help:"Time between two lookups of each name in --peer (default 10s)."`
	DNSServer       string   `toml:"dns-server" name:"dns-server" env:"RELAYMESH_DNS_SERVER" placeholder:"IP:PORT" group:"Fleet" help:"DNS server for all lookups, such as Consul's (default: those of the system)."`
	SourceCA        string   `toml:"source-ca" name:"source-ca" env:"RELAYMESH_SOURCE_CA" placeholder:"FILE" group:"Fleet" help:"CAs that verify the URLs of --source and --token-key, beside those of the system (PEM)."`

	AnonymousGet []string `toml:"anonymous-get" env:"RELAYMESH_ANONYMOUS_GET" sep:"none" placeholder:"PREFIX" group:"Credentials" help:"Name prefix that clients without credentials may watch and subscribe to (repeatable)."`
	AnonymousPut []string `toml:"anonymous-put" env:"RELAYMESH_ANONYMOUS_PUT" sep:"none" placeholder:"PREFIX" group:"Credentials" help:"Name prefix under which clients without credentials may publish (repeatable)."`

	Policy `embed:"" group:"Routing policy"`
	Limits `embed:"" group:"Limits"`
}

// Limits bounds the resources that clients and peers can consume. Every value is positive.
type Limits struct {
	MaxClientSessions       int `toml:"max-client-sessions" env:"RELAYMESH_MAX_CLIENT_SESSIONS" placeholder:"COUNT" help:"Concurrent client sessions (default 100000)."`
	MaxSessionBroadcasts    int `toml:"max-session-broadcasts" env:"RELAYMESH_MAX_SESSION_BROADCASTS" placeholder:"COUNT" help:"Broadcasts that one client session publishes at once (default 200000)."`
	MaxSessionSubscriptions int `toml:"max-session-subscriptions" env:"RELAYMESH_MAX_SESSION_SUBSCRIPTIONS" placeholder:"COUNT" help:"Concurrent subscriptions of one client session (default 30000)."`
	MaxSessionAnnounceRate  int `toml:"max-session-announce-rate" env:"RELAYMESH_MAX_SESSION_ANNOUNCE_RATE" placeholder:"COUNT" help:"Starts per second from one client session, after a burst of --max-session-broadcasts (default 10000)."`
	MaxSessionNameMiB       int `toml:"max-session-name-mib" name:"max-session-name-mib" env:"RELAYMESH_MAX_SESSION_NAME_MIB" placeholder:"MIB" help:"Total size of the names that one client session publishes at once (default 24)."`
	MaxSessionAnnounceKiB   int `toml:"max-session-announce-kib" name:"max-session-announce-kib" env:"RELAYMESH_MAX_SESSION_ANNOUNCE_KIB" placeholder:"KIB" help:"Size of the names that one client session starts per second, after a burst of --max-session-name-mib (default 2048)."`

	CredentialPublishFactor      int `toml:"credential-publish-factor" env:"RELAYMESH_CREDENTIAL_PUBLISH_FACTOR" placeholder:"COUNT" help:"All sessions of one credential may publish as much, and as fast, as this many sessions at their limits, with the burst of bytes of one session (default 2)."`
	MaxCredentialSessions        int `toml:"max-credential-sessions" env:"RELAYMESH_MAX_CREDENTIAL_SESSIONS" placeholder:"COUNT" help:"Concurrent sessions of one token, certificate or anonymous host (default 50000)."`
	MaxCredentialSubscriptions   int `toml:"max-credential-subscriptions" env:"RELAYMESH_MAX_CREDENTIAL_SUBSCRIPTIONS" placeholder:"COUNT" help:"Concurrent subscriptions of one credential (default 200000)."`
	MaxCredentialWatchedPrefixes int `toml:"max-credential-watched-prefixes" env:"RELAYMESH_MAX_CREDENTIAL_WATCHED_PREFIXES" placeholder:"COUNT" help:"Prefixes that the sessions of one credential watch at once (default 100000)."`

	MaxBroadcasts int `toml:"max-broadcasts" env:"RELAYMESH_MAX_BROADCASTS" placeholder:"COUNT" help:"Publications in the routing table that have not ended (default 2000000)."`
	MaxCacheMiB   int `toml:"max-cache-mib" name:"max-cache-mib" env:"RELAYMESH_MAX_CACHE_MIB" placeholder:"MIB" help:"Memory for tracks, subscriptions and cached frames (default 0: half of the memory, at most 8192, of which frames take at most 1024)."`
	MaxMemoryMiB  int `toml:"max-memory-mib" name:"max-memory-mib" env:"RELAYMESH_MAX_MEMORY_MIB" placeholder:"MIB" help:"Memory of the process, near which client sessions are refused and then closed (default 0: that of the control group or the machine)."`
}

// NewSettings returns the default settings. Listen and PeerListen are empty,
// because their defaults depend on Dev; Flags.LoadSettings fills them in.
func NewSettings() Settings {
	return Settings{
		Protocol:        ProtocolV2,
		AdminListen:     "127.0.0.1:4445",
		DrainTimeout:    Duration(DefaultDrainTimeout),
		SourceInterval:  Duration(5 * time.Second),
		PeerDNSLinks:    4,
		PeerDNSInterval: Duration(10 * time.Second),
		Limits: Limits{
			MaxClientSessions:       100_000,
			MaxSessionBroadcasts:    200_000,
			MaxSessionSubscriptions: 30_000,
			MaxSessionAnnounceRate:  10_000,
			MaxSessionNameMiB:       24,
			MaxSessionAnnounceKiB:   2048,

			CredentialPublishFactor:      2,
			MaxCredentialSessions:        50_000,
			MaxCredentialSubscriptions:   200_000,
			MaxCredentialWatchedPrefixes: 100_000,

			MaxBroadcasts: 2_000_000,
		},
	}
}

func (s *Settings) applyListenDefaults() {
	host := ""
	if s.Dev {
		host = "127.0.0.1"
	}
	s.Listen = cmp.Or(s.Listen, host+":4443")
	s.PeerListen = cmp.Or(s.PeerListen, host+":4444")
}

// filePath is one value of a setting that names a file.
type filePath struct {
	key  string
	path *string
}

// listFilePaths returns the non-empty file paths in s.
func (s *Settings) listFilePaths() []filePath {
	var paths []filePath
	appendPath := func(key string, path *string) {
		if *path != "" && (key != "token-key" || !IsURL(*path)) {
			paths = append(paths, filePath{key, path})
		}
	}
	appendPath("admin-token-file", &s.AdminTokenFile)
	appendPath("source-ca", &s.SourceCA)
	appendPath("tls-ca", &s.TLSCA)
	appendPath("tls-cert", &s.TLSCert)
	appendPath("tls-key", &s.TLSKey)
	appendPath("public-cert", &s.PublicCert)
	appendPath("public-key", &s.PublicKey)
	for index := range s.TokenKeys {
		appendPath("token-key", &s.TokenKeys[index])
	}
	return paths
}
