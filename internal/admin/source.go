// Package admin is the operator interface of a relay: the data that it reports,
// the HTTP server that serves it, and the client that reads it.
//
// In JSON, a duration is an integer number of nanoseconds under a key that ends in _ns.
package admin

import (
	"context"
	"iter"
	"time"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/source"
)

// Source is the relay as the admin server sees it. Its methods are called
// concurrently, return values that share no memory with the relay, and return
// ctx.Err() when ctx ends first.
type Source interface {
	// GetStatus serves every health check and scrape, so it must not scan the routing table.
	GetStatus(ctx context.Context) (Status, error)
	// ListPeers returns every configured, connected or lost peer, in any order.
	ListPeers(ctx context.Context) ([]Peer, error)
	// ListRoutes returns the first limit routes, in name order, whose name starts with prefix.
	ListRoutes(ctx context.Context, prefix string, limit int) (RouteScan, error)
	ListSessions(ctx context.Context, query SessionQuery) (SessionList, error)
	GetAudience(ctx context.Context, query activity.AudienceQuery) (activity.Audience, error)
	// GetRoute explains one name. A name without a record has the state RouteUnknown.
	GetRoute(ctx context.Context, name string) (RouteDetail, error)
	// SearchRoutes is ListRoutes for the names that contain text, in any case.
	SearchRoutes(ctx context.Context, text string, limit int) (RouteScan, error)
	// CrawlMesh asks the admin servers that can be found from seed, with the credentials in ctx.
	CrawlMesh(ctx context.Context, seed string) ([]MeshRelay, error)
	GetHistograms() *Histograms
	// OpenEventFeed returns the source of one event stream, which the caller closes.
	OpenEventFeed() events.Feed
	// GetAdminPolicy serves every request, so it must not block.
	GetAdminPolicy() auth.AdminPolicy
}

// APIVersion is the value of Status.APIVersion. Version 1 has events, audiences, histories and the activity of sessions.
const APIVersion = FastHeartbeatAPIVersion

// FastHeartbeatAPIVersion is the first version with events.Request.HasFastHeartbeats and Status.LacksTable.
const FastHeartbeatAPIVersion = 2

// Controller changes the state of a relay.
type Controller interface {
	// SetCordoned makes the relay refuse new clients and report that it is not ready, or undoes that.
	SetCordoned(isCordoned bool) error
}

// State is StateReady, or the reason why a relay should get no new clients.
type State string

// Relay states.
const (
	StateReady              State = "ready"
	StateSynchronizing      State = "synchronizing"
	StateCordoned           State = "cordoned"
	StateDraining           State = "draining"
	StateCertificateExpired State = "certificate_expired"
	// StateAwaitingSource has never loaded its source or a JWKS URL.
	StateAwaitingSource State = "awaiting_source"
	// StateIsolated has peers, of which none is up.
	StateIsolated State = "isolated"
	// StateShortOfMemory refuses new sessions because of max-memory-mib.
	StateShortOfMemory State = "short_of_memory"
)

// RelayID identifies a relay. It is a hash of the relay's name, except for external relays.
type RelayID = uint64

// Status describes a relay.
type Status struct {
	Name string  `json:"name"`
	ID   RelayID `json:"id"`
	// Protocol is the highest peer protocol that the relay offers: "v1" or "v2".
	Protocol string `json:"protocol"`
	// Version is the build version, from GetBuildVersion.
	Version string `json:"version"`
	// APIVersion is 0 at a relay of 7e914c8.
	APIVersion int           `json:"api_version,omitempty"`
	Uptime     time.Duration `json:"uptime_ns"`
	// State is empty at a relay of an earlier build, which reports only Ready and Draining. GetState covers both.
	State    State `json:"state,omitempty"`
	Ready    bool  `json:"ready"`
	Draining bool  `json:"draining"`
	// LacksTable is true in any State while the relay is isolated or has not caught up with its peers.
	LacksTable bool `json:"lacks_table,omitempty"`
	// NoTransit is true if the relay exports only its own publications.
	NoTransit bool `json:"no_transit"`
	// DiscoversPeers is true if the relay chooses links among the addresses of a DNS name, so that they can change at a restart.
	DiscoversPeers bool `json:"discovers_peers,omitempty"`
	// TableFull is true while the table refuses publications for lack of space.
	TableFull     bool `json:"table_full"`
	MaxBroadcasts int  `json:"max_broadcasts"`
	// ReloadFailed is true if the latest reload failed, so that the files differ from the settings in effect.
	ReloadFailed bool `json:"reload_failed"`
	// CertificateExpiries is keyed by setting, such as "tls-cert".
	CertificateExpiries map[string]time.Time `json:"certificate_expiries,omitempty"`
	Sources             []source.Status      `json:"sources,omitempty"`
	// DrainDestinations holds the addresses to which a drain would now send clients.
	DrainDestinations []string `json:"drain_destinations,omitempty"`
	// LongestRouteHops is the largest hop count of a selected route.
	LongestRouteHops int      `json:"longest_route_hops"`
	Counts           Counts   `json:"counts"`
	Counters         Counters `json:"counters"`
}

// GetState returns State, or its equivalent for a relay that reports none.
func (s Status) GetState() State {
	switch {
	case s.State != "":
		return s.State
	case s.Draining:
		return StateDraining
	case s.Ready:
		return StateReady
	}
	return StateSynchronizing
}

// Counts holds the current sizes of a relay's state.
type Counts struct {
	// AnnouncedBroadcasts is the number of names that subscribers see as live, NamesInGrace included.
	AnnouncedBroadcasts int `json:"announced_broadcasts"`
	LocalPublications   int `json:"local_publications"`
	NamesInGrace        int `json:"names_in_grace"`
	TableRecords        int `json:"table_records"`
	// TableFreeCapacity is the number of further names that max-broadcasts allows.
	TableFreeCapacity int `json:"table_free_capacity"`
	Tombstones        int `json:"tombstones"`
	Chains            int `json:"chains"`
	ClientSessions    int `json:"client_sessions"`
	Subscriptions     int `json:"subscriptions"`
	Tracks            int `json:"tracks"`
	Goroutines        int `json:"goroutines"`
	BlockedNames      int `json:"blocked_names"`
	EventStreams      int `json:"event_streams"`
	// MediaMemoryBytes is the memory of tracks, subscriptions and cached frames.
	MediaMemoryBytes    int64 `json:"media_memory_bytes"`
	MaxMediaMemoryBytes int64 `json:"max_media_memory_bytes"`
}

// Counters holds event totals since the relay started.
type Counters struct {
	Starts uint64 `json:"starts"`
	// CleanEnds counts broadcasts that ended because the publisher left.
	CleanEnds uint64 `json:"clean_ends"`
	// FaultEnds counts broadcasts that ended without a departure: an expired lease or a takeover.
	FaultEnds uint64 `json:"fault_ends"`
	Reroutes  uint64 `json:"reroutes"`
	// RefusedClaims is keyed by reason. A reason is a metric label: it comes
	// from a fixed set, and is present even when its count is zero.
	RefusedClaims map[string]uint64 `json:"refused_claims"`
	Probes        uint64            `json:"probes"`
	Suspensions   uint64            `json:"suspensions"`
	Frames        uint64            `json:"frames"`
	// ClientRefusals counts refused handshakes, sessions, announcements, subscriptions and watches. It is keyed as RefusedClaims is.
	ClientRefusals map[string]uint64 `json:"client_refusals"`
	// RefusedSubscriptions counts the subscriptions of clients and peers that the relay refused or shed, keyed likewise.
	RefusedSubscriptions map[string]uint64 `json:"refused_subscriptions"`
	// ClientEgressBytes counts the bytes of frames that were sent to clients.
	ClientEgressBytes    uint64 `json:"client_egress_bytes"`
	DroppedLogRecords    uint64 `json:"dropped_log_records"`
	DroppedAccessRecords uint64 `json:"dropped_access_records"`
	FailedReloads        uint64 `json:"failed_reloads"`
	// UnsupportedPeerSessions were closed because the peer's release has no live sets.
	UnsupportedPeerSessions uint64 `json:"unsupported_peer_sessions"`
}

// PeerState is the state of a peer link.
type PeerState string

// Peer states.
const (
	PeerConnecting PeerState = "connecting"
	PeerUp         PeerState = "up"
	PeerSuspended  PeerState = "suspended"
	// PeerDown has no session, and it is for that peer to dial.
	PeerDown PeerState = "down"
)

// Peer describes one peer link. Its totals may restart with a new session.
type Peer struct {
	// Name and ID are zero until the first handshake.
	Name    string  `json:"name"`
	ID      RelayID `json:"id"`
	Address string  `json:"address"`
	// Protocol is the negotiated protocol: "v1", "v2", or empty without a session.
	Protocol string    `json:"protocol"`
	State    PeerState `json:"state"`
	// External is true for a third-party relay, which sends no ends or proofs.
	External bool `json:"external"`
	// Dialer is true if this relay dialed the session, or is dialing the peer.
	Dialer    bool          `json:"dialer"`
	LastError string        `json:"last_error,omitempty"`
	RTT       time.Duration `json:"rtt_ns"`
	// Cost is what this relay's settings add to the link's delay when it selects routes.
	Cost time.Duration `json:"cost_ns"`
	// Backup is true if this relay takes a route from the peer only where no other path exists.
	Backup bool `json:"backup"`

	// ClaimsReceived, ClaimsSelected and ClaimsExported are current counts, not totals.
	ClaimsReceived int `json:"claims_received"`
	ClaimsSelected int `json:"claims_selected"`
	ClaimsExported int `json:"claims_exported"`

	Sent        Traffic `json:"sent"`
	Received    Traffic `json:"received"`
	LostPackets uint64  `json:"lost_packets"`
	Suspensions uint64  `json:"suspensions"`
}

// HasSession reports whether the link is up or suspended.
func (p Peer) HasSession() bool { return p.State == PeerUp || p.State == PeerSuspended }

// Traffic holds the totals of one direction of a link.
type Traffic struct {
	AnnounceMessages uint64 `json:"announce_messages"`
	// StreamBytes counts the bytes of the announce and control streams, without media.
	StreamBytes uint64 `json:"stream_bytes"`
	QUICBytes   uint64 `json:"quic_bytes"`
	QUICPackets uint64 `json:"quic_packets"`
}

// RouteState is the state of a broadcast name at one relay.
type RouteState string

// Route states.
const (
	// RouteLive has a selected route and is announced.
	RouteLive RouteState = "live"
	// RouteGrace has lost its route and is still announced.
	RouteGrace RouteState = "grace"
	// RouteWaitingForProof is not announced, and has a claim that lacks a proof.
	RouteWaitingForProof RouteState = "waiting_for_proof"
	// RouteEnded has a record and no usable claim.
	RouteEnded RouteState = "ended"
	// RouteBlocked is not announced whatever its claims.
	RouteBlocked RouteState = "blocked"
	// RouteUnknown has no record.
	RouteUnknown RouteState = "unknown"
)

// Claim is a route to one publication.
type Claim struct {
	PublicationID uint64 `json:"publication_id"`
	// Chain lists the relays from the origin to the peer that sent the claim.
	// Its length is the hop count. It is empty for a local publication.
	Chain []RelayID `json:"chain"`
	// Peer is the name of the peer that sent the claim, or empty for a local publication.
	Peer string `json:"peer"`
	// ProofAge is the age of the newest proof for Chain, or nil without a proof.
	ProofAge *time.Duration `json:"proof_age_ns,omitempty"`
}

// Route is the state of one name.
type Route struct {
	Name  string     `json:"name"`
	State RouteState `json:"state"`
	// Selected is nil unless State is RouteLive. Selected.Peer is the next hop.
	Selected *Claim `json:"selected,omitempty"`
}

// RouteList is a bounded part of the routing table.
type RouteList struct {
	Routes []Route `json:"routes"`
	// MatchCount is the number of names with the prefix, including those beyond the limit.
	MatchCount int `json:"match_count"`
}

// RouteScan is a RouteList whose routes are looked up during the iteration, since a whole one can exceed a relay's spare memory.
type RouteScan struct {
	// Routes ends after an error.
	Routes     iter.Seq2[Route, error]
	MatchCount int
}

// UnselectedClaim is a claim with the reason why the relay does not use it.
type UnselectedClaim struct {
	Claim
	Reason string `json:"reason"`
}

// RouteEvent is one recent change of a name.
type RouteEvent struct {
	Age time.Duration `json:"age_ns"`
	// Description is a short phrase, such as "rerouted to fra-2".
	Description string `json:"description"`
}

// RouteDetail explains why a name is live at a relay, or why not.
type RouteDetail struct {
	Route
	// Alternatives holds the accepted claims that are not selected, at most one per peer.
	Alternatives []UnselectedClaim `json:"alternatives,omitempty"`
	// Refused holds recently refused claims.
	Refused []UnselectedClaim `json:"refused,omitempty"`
	// StandbyPublicationIDs holds the local publications that a newer one has displaced.
	StandbyPublicationIDs []uint64 `json:"standby_publication_ids,omitempty"`
	// Events is ordered from oldest to newest.
	Events []RouteEvent `json:"events,omitempty"`
	// HistoryEntries is private data. IsRedacted says that it was withheld.
	HistoryEntries []HistoryEntry `json:"history_entries,omitempty"`
	IsRedacted     bool           `json:"redacted,omitempty"`
}

// Values of HistoryEntry.Outcome beside the causes of events.
const (
	OutcomeLive = "live"
	// OutcomeWaiting is that of a local publication that is not announced, such as a standby.
	OutcomeWaiting = "waiting"
)

// HistoryEntry is a publication of a name within the last hour.
type HistoryEntry struct {
	PublicationID uint64  `json:"publication_id"`
	OriginID      RelayID `json:"origin_id"`
	// Publisher is nil except at the origin.
	Publisher *activity.Publisher `json:"publisher,omitempty"`
	// StartTime is approximate, and by the origin's clock. It is zero if it is not known.
	StartTime time.Time `json:"start_time,omitzero"`
	EndTime   time.Time `json:"end_time,omitzero"`
	Outcome   string    `json:"outcome"`
}
