package admin

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/VictoriaMetrics/metrics"

	"github.com/relaymesh/relaymesh/internal/source"
)

const metricPrefix = "relaymesh_"

// maxPeerSeries is the number of peers that get their own series. The totals
// in relaymesh_peers count every peer.
const maxPeerSeries = 256

// serveMetrics builds all metrics but the histograms for each scrape, so that a relay holds no
// registry and a removed peer leaves no series. No label holds a broadcast name
// or anything else that a client chooses.
func (e sourceEndpoints) serveMetrics(writer http.ResponseWriter, request *http.Request) error {
	status, err := e.source.GetStatus(request.Context())
	if err != nil {
		return err
	}
	peers, err := e.listSortedPeers(request.Context())
	if err != nil {
		return err
	}
	set := metricSet{metrics.NewSet()}
	set.addStatus(status)
	set.addPeers(peers)
	writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	metrics.ExposeMetadata(true)
	var exposition strings.Builder
	set.WritePrometheus(&exposition)
	e.source.GetHistograms().set.WritePrometheus(&exposition)
	metrics.WriteProcessMetrics(&exposition)
	_, _ = io.WriteString(writer, addHelpTexts(exposition.String())) // Fails only if the client has disconnected.
	return nil
}

type metricSet struct {
	*metrics.Set
}

func (s metricSet) addStatus(status Status) {
	s.setGauge("info", 1, "name", status.Name, "protocol", status.Protocol, "version", status.Version)
	s.setGauge("uptime_seconds", status.Uptime.Seconds())
	s.setGauge("ready", convertBool(status.GetState() == StateReady))
	s.setGauge("state", 1, "state", string(status.GetState()))
	s.setGauge("no_transit", convertBool(status.NoTransit))
	s.setGauge("table_full", convertBool(status.TableFull))
	s.setGauge("last_reload_failed", convertBool(status.ReloadFailed))
	for setting, expiry := range status.CertificateExpiries {
		s.setGauge("certificate_expiry_timestamp_seconds", float64(expiry.Unix()), "setting", setting)
	}
	// Locations lack their queries, so several sources can share a series. It shows the last one, which must be one that fails, if any does.
	for _, followed := range slices.SortedStableFunc(slices.Values(status.Sources), func(a, b source.Status) int { return cmp.Compare(a.Error, b.Error) }) {
		labels := []string{"setting", followed.Setting, "location", followed.Location}
		s.setGauge("source_failed", convertBool(followed.Error != ""), labels...)
		if followed.Digest != "" {
			s.setGauge("source_success_timestamp_seconds", float64(followed.SuccessTime.Unix()), labels...)
			s.setGauge("source_info", 1, append(labels, "digest", followed.Digest)...)
		}
	}
	s.setGauge("draining", convertBool(status.Draining))
	for name, count := range map[string]int{
		"longest_route_hops":   status.LongestRouteHops,
		"announced_broadcasts": status.Counts.AnnouncedBroadcasts,
		"local_publications":   status.Counts.LocalPublications,
		"names_in_grace":       status.Counts.NamesInGrace,
		"table_records":        status.Counts.TableRecords,
		"max_broadcasts":       status.MaxBroadcasts,
		"table_free_capacity":  status.Counts.TableFreeCapacity,
		"tombstones":           status.Counts.Tombstones,
		"chains":               status.Counts.Chains,
		"client_sessions":      status.Counts.ClientSessions,
		"subscriptions":        status.Counts.Subscriptions,
		"blocked_names":        status.Counts.BlockedNames,
		"event_streams":        status.Counts.EventStreams,
		"tracks":               status.Counts.Tracks,
	} {
		s.setGauge(name, float64(count))
	}
	s.setGauge("media_memory_bytes", float64(status.Counts.MediaMemoryBytes))
	s.setGauge("max_media_memory_bytes", float64(status.Counts.MaxMediaMemoryBytes))
	counters := status.Counters
	s.setCounter("starts_total", counters.Starts)
	s.setCounter("ends_total", counters.CleanEnds, "cause", "clean")
	s.setCounter("ends_total", counters.FaultEnds, "cause", "fault")
	s.setCounter("reroutes_total", counters.Reroutes)
	s.setCounter("probes_total", counters.Probes)
	s.setCounter("suspensions_total", counters.Suspensions)
	s.setCounter("frames_total", counters.Frames)
	s.setCounter("client_egress_bytes_total", counters.ClientEgressBytes)
	s.setCounter("unsupported_peer_sessions_total", counters.UnsupportedPeerSessions)
	s.setCounter("failed_reloads_total", counters.FailedReloads)
	s.setCounter("dropped_log_records_total", counters.DroppedLogRecords)
	s.setCounter("dropped_access_records_total", counters.DroppedAccessRecords)
	for name, counts := range map[string]map[string]uint64{
		"client_refusals_total":       counters.ClientRefusals,
		"refused_subscriptions_total": counters.RefusedSubscriptions,
		"refused_claims_total":        counters.RefusedClaims,
	} {
		for reason, count := range counts {
			s.setCounter(name, count, "reason", reason)
		}
	}
}

func (s metricSet) addPeers(peers []Peer) {
	peerCounts := map[PeerState]int{PeerConnecting: 0, PeerUp: 0, PeerSuspended: 0, PeerDown: 0}
	for index, peer := range peers {
		peerCounts[peer.State]++
		if index < maxPeerSeries {
			s.addPeer(peer)
		}
	}
	for state, count := range peerCounts {
		s.setGauge("peers", float64(count), "state", string(state))
	}
}

func (s metricSet) addPeer(peer Peer) {
	label := cmp.Or(peer.Name, peer.Address)
	s.setGauge("peer_up", convertBool(peer.State == PeerUp), "peer", label)
	if !peer.HasSession() {
		return
	}
	s.setGauge("peer_info", 1, "peer", label, "protocol", peer.Protocol)
	s.setGauge("peer_rtt_seconds", peer.RTT.Seconds(), "peer", label)
	s.setGauge("peer_claims", float64(peer.ClaimsReceived), "peer", label, "kind", "received")
	s.setGauge("peer_claims", float64(peer.ClaimsSelected), "peer", label, "kind", "selected")
	s.setGauge("peer_claims", float64(peer.ClaimsExported), "peer", label, "kind", "exported")
	s.setCounter("peer_lost_packets_total", peer.LostPackets, "peer", label)
	s.setCounter("peer_suspensions_total", peer.Suspensions, "peer", label)
	for direction, traffic := range map[string]Traffic{"sent": peer.Sent, "received": peer.Received} {
		labels := []string{"peer", label, "direction", direction}
		s.setCounter("peer_announce_messages_total", traffic.AnnounceMessages, labels...)
		s.setCounter("peer_stream_bytes_total", traffic.StreamBytes, labels...)
		s.setCounter("peer_quic_bytes_total", traffic.QUICBytes, labels...)
		s.setCounter("peer_quic_packets_total", traffic.QUICPackets, labels...)
	}
}

func (s metricSet) setGauge(name string, value float64, labels ...string) {
	s.GetOrCreateGauge(formatSeriesName(name, labels), nil).Set(value)
}

func (s metricSet) setCounter(name string, value uint64, labels ...string) {
	s.GetOrCreateCounter(formatSeriesName(name, labels)).Set(value)
}

// labelEscaper applies the three escapes of the Prometheus text format.
var labelEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// formatSeriesName takes labels as alternating names and values.
func formatSeriesName(name string, labels []string) string {
	if len(labels) == 0 {
		return metricPrefix + name
	}
	var pairs []string
	for index := 0; index < len(labels); index += 2 {
		value := labelEscaper.Replace(strings.ToValidUTF8(labels[index+1], "\uFFFD"))
		pairs = append(pairs, labels[index]+`="`+value+`"`)
	}
	return metricPrefix + name + "{" + strings.Join(pairs, ",") + "}"
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
