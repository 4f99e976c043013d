// Package admintest provides a fixed admin.Source for tests.
package admintest

import (
	"context"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/relaymesh/relaymesh/internal/activity"
	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/events"
	"github.com/relaymesh/relaymesh/internal/source"
)

// UnsafeName is a broadcast name with markup, a terminal escape sequence, a
// line break, a C1 control, a bidirectional override and URL delimiters.
const UnsafeName = "live/<img src=x onerror=alert(1)>\x1b[2J\n\u009b\u202e&#%+"

// Source serves its fields. Routes must be in name order.
type Source struct {
	Status   admin.Status
	Peers    []admin.Peer
	Routes   []admin.RouteDetail
	Sessions []admin.Session
	Audience activity.Audience
	Mesh     []admin.MeshRelay
	Feed     events.Feed
	Policy   auth.AdminPolicy
	// Err is returned by every method.
	Err error
}

// StartServer serves s until the test ends, and returns the HOST:PORT address.
func (s *Source) StartServer(t *testing.T) string {
	server := httptest.NewServer(admin.NewHandler(s, nil))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// GetStatus implements admin.Source.
func (s *Source) GetStatus(context.Context) (admin.Status, error) { return s.Status, s.Err }

// OpenEventFeed implements admin.Source.
func (s *Source) OpenEventFeed() events.Feed { return s.Feed }

// GetAdminPolicy implements admin.Source.
func (s *Source) GetAdminPolicy() auth.AdminPolicy { return s.Policy }

// GetAudience implements admin.Source.
func (s *Source) GetAudience(context.Context, activity.AudienceQuery) (activity.Audience, error) {
	return s.Audience, s.Err
}

// ListPeers implements admin.Source.
func (s *Source) ListPeers(context.Context) ([]admin.Peer, error) { return s.Peers, s.Err }

// ListRoutes implements admin.Source.
func (s *Source) ListRoutes(_ context.Context, prefix string, limit int) (admin.RouteScan, error) {
	return s.listMatches(strings.HasPrefix, prefix, limit)
}

// SearchRoutes implements admin.Source.
func (s *Source) SearchRoutes(_ context.Context, text string, limit int) (admin.RouteScan, error) {
	return s.listMatches(strings.Contains, text, limit)
}

// CrawlMesh implements admin.Source.
func (s *Source) CrawlMesh(context.Context, string) ([]admin.MeshRelay, error) { return s.Mesh, s.Err }

// GetHistograms implements admin.Source.
func (*Source) GetHistograms() *admin.Histograms { return admin.NewHistograms() }

func (s *Source) listMatches(isMatch func(name, text string) bool, text string, limit int) (admin.RouteScan, error) {
	matches := slices.DeleteFunc(slices.Clone(s.Routes), func(detail admin.RouteDetail) bool { return !isMatch(detail.Name, text) })
	return admin.RouteScan{MatchCount: len(matches), Routes: func(yield func(admin.Route, error) bool) {
		for _, detail := range matches[:min(limit, len(matches))] {
			if !yield(detail.Route, nil) {
				return
			}
		}
	}}, s.Err
}

// ListSessions implements admin.Source.
func (s *Source) ListSessions(_ context.Context, query admin.SessionQuery) (admin.SessionList, error) {
	return admin.SessionList{Sessions: s.Sessions[:min(query.Limit, len(s.Sessions))], TotalCount: len(s.Sessions)}, s.Err
}

// GetRoute implements admin.Source.
func (s *Source) GetRoute(_ context.Context, name string) (admin.RouteDetail, error) {
	for _, detail := range s.Routes {
		if detail.Name == name {
			return detail, s.Err
		}
	}
	return admin.RouteDetail{Route: admin.Route{Name: name, State: admin.RouteUnknown}}, s.Err
}

// NewExampleSource returns the relay fra-1 with a peer in each state and three routes.
func NewExampleSource() *Source {
	return &Source{
		Status: admin.Status{
			Name: "fra-1", ID: 11, Protocol: "v2", Version: "v1.2.3", Uptime: 90 * time.Minute, Ready: true, LongestRouteHops: 2,
			State: admin.StateReady, MaxBroadcasts: 2000000,
			CertificateExpiries: map[string]time.Time{"tls-cert": time.Date(2030, time.March, 1, 0, 0, 0, 0, time.UTC)},
			Sources:             []source.Status{{Setting: source.SettingSource, Location: "fleet.toml", Digest: "5d41e0c2b7a9", SuccessTime: time.Unix(1800000000, 0).UTC()}},
			Counts: admin.Counts{
				AnnouncedBroadcasts: 40000, LocalPublications: 61, NamesInGrace: 1, TableRecords: 41200, Tombstones: 1200,
				Chains: 930, ClientSessions: 3300, Subscriptions: 3412, Tracks: 870, Goroutines: 7100,
			},
			Counters: admin.Counters{
				Starts: 148000, CleanEnds: 107990, FaultEnds: 10, Reroutes: 412, Probes: 77, Suspensions: 2, Frames: 9100000,
				RefusedClaims:  map[string]uint64{"loop": 3, "hop_limit": 0},
				ClientRefusals: map[string]uint64{"unauthorized": 4, "cordoned": 0}, ClientEgressBytes: 5000,
				RefusedSubscriptions: map[string]uint64{"cpu": 6},
			},
		},
		Peers: []admin.Peer{
			{Address: "127.0.0.4:4444", State: admin.PeerConnecting, Dialer: true, LastError: "handshake timeout"},
			{
				Name: "ams-1", ID: 12, Address: "127.0.0.2:4444", Protocol: "v2", State: admin.PeerUp, Dialer: true,
				RTT: 8200 * time.Microsecond, ClaimsReceived: 39000, ClaimsSelected: 38000, ClaimsExported: 2000, LostPackets: 5,
				Sent:     admin.Traffic{AnnounceMessages: 10, StreamBytes: 20, QUICBytes: 30, QUICPackets: 40},
				Received: admin.Traffic{AnnounceMessages: 50, StreamBytes: 60, QUICBytes: 70, QUICPackets: 80},
			},
			{
				Name: "sin-1", ID: 13, Address: "127.0.0.3:4444", Protocol: "v1", State: admin.PeerSuspended, External: true,
				RTT: 160 * time.Millisecond, Cost: 50 * time.Millisecond, Backup: true, ClaimsReceived: 21000, Suspensions: 2,
			},
		},
		Sessions: []admin.Session{
			{Address: "127.0.0.5:5000", Subject: "camera-7", Root: "site", Broadcasts: 2, Expiry: time.Date(2030, time.March, 1, 0, 0, 0, 0, time.UTC)},
			{Address: "127.0.0.6:5000", Subscriptions: 1, SessionDetail: &admin.SessionDetail{
				Protocol: "moq-lite-04", Get: []string{"live"}, FrameBytes: 2500000, RTT: 20 * time.Millisecond, SentPackets: 200, LostPackets: 3,
				Report: activity.Report{Subscribed: []activity.Usage{{Name: "live/final", Subscriptions: 1, Bytes: 2500000}}},
			}},
		},
		Routes: []admin.RouteDetail{
			{Route: admin.Route{Name: UnsafeName, State: admin.RouteLive, Selected: &admin.Claim{PublicationID: 9000}}},
			{
				Route: admin.Route{Name: "live/final", State: admin.RouteLive, Selected: &admin.Claim{
					PublicationID: 9002, Chain: []admin.RelayID{77, 12}, Peer: "ams-1", ProofAge: new(420 * time.Millisecond),
				}},
				Alternatives: []admin.UnselectedClaim{
					{Claim: admin.Claim{PublicationID: 9002, Chain: []admin.RelayID{77, 13}, Peer: "sin-1"}, Reason: "link suspended"},
				},
				Refused: []admin.UnselectedClaim{
					{Claim: admin.Claim{PublicationID: 9002, Chain: []admin.RelayID{77, 11, 13}, Peer: "sin-1"}, Reason: "loop"},
				},
				StandbyPublicationIDs: []uint64{9001},
				Events:                []admin.RouteEvent{{Age: 3 * time.Second, Description: "rerouted to ams-1"}},
			},
			{Route: admin.Route{Name: "news/late", State: admin.RouteGrace}},
		},
	}
}
