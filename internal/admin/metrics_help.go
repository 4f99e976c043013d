package admin

import (
	"cmp"
	"strings"
)

// metricHelpTexts is keyed by the name without metricPrefix.
var metricHelpTexts = map[string]string{
	"info":                                 "Always 1. The labels are the relay's name, highest peer protocol and build.",
	"event_streams":                        "Open requests for /api/events.",
	"dropped_access_records_total":         "Records of the access log that were lost because its file was too slow or failed.",
	"blocked_names":                        "Entries of block, from the settings and the source.",
	"source_failed":                        "1 if the latest poll of the source or JWKS URL failed, so that its last good content is in effect.",
	"source_success_timestamp_seconds":     "Unix time of the last poll without an error.",
	"source_info":                          "Always 1. The digest begins the SHA-256 of the content in effect.",
	"start_delay_seconds":                  "Time from a start at its origin to its announcement here, by the two wall clocks. One start per round is sampled.",
	"round_duration_seconds":               "Duration of each round of routing, for which everything else waits.",
	"client_round_trip_seconds":            "Smoothed round-trip time of each client session at its end.",
	"uptime_seconds":                       "Time since the relay started.",
	"ready":                                "1 if the relay should get new clients, as /readyz reports.",
	"state":                                "Always 1. The label is ready, or the reason why the relay is not.",
	"draining":                             "1 while the relay drains.",
	"no_transit":                           "1 if the relay exports only its own publications.",
	"certificate_expiry_timestamp_seconds": "Unix time at which the certificate of the setting expires.",
	"last_reload_failed":                   "1 if the latest reload failed, so that the previous configuration is in effect.",
	"unsupported_peer_sessions_total":      "Peer sessions that were closed because the peer's release has no live sets.",
	"failed_reloads_total":                 "Reloads that failed.",
	"dropped_log_records_total":            "Log records that were dropped because the log's reader was too slow.",
	"announced_broadcasts":                 "Names that subscribers see as live.",
	"local_publications":                   "Publications of this relay's clients.",
	"names_in_grace":                       "Announced names whose route is lost.",
	"table_records":                        "Publications in the routing table.",
	"max_broadcasts":                       "The setting max-broadcasts, which limits relaymesh_table_records.",
	"table_full":                           "1 while the routing table refuses publications for lack of space.",
	"table_free_capacity":                  "Further names that max-broadcasts allows.",
	"tombstones":                           "Ended publications that the routing table remembers.",
	"chains":                               "Distinct chains in the routing table.",
	"longest_route_hops":                   "Hops of the longest selected route. The limit is 16.",
	"client_sessions":                      "Open client sessions.",
	"client_refusals_total":                "Refused handshakes, sessions, announcements, subscriptions and watches of clients.",
	"client_egress_bytes_total":            "Bytes of frames that were sent to clients.",
	"subscriptions":                        "Subscriptions of clients and peers.",
	"refused_subscriptions_total":          "Subscriptions that the relay refused or shed for lack of CPU time, memory or streams.",
	"media_memory_bytes":                   "Memory of tracks, subscriptions and cached frames.",
	"max_media_memory_bytes":               "The limit of relaymesh_media_memory_bytes, from max-cache-mib.",
	"tracks":                               "Tracks that the relay forwards.",
	"frames_total":                         "Frames that were received for forwarding.",
	"starts_total":                         "Broadcasts that started at this relay.",
	"ends_total":                           "Broadcasts that ended at this relay. The cause is clean if the publisher left, and otherwise fault.",
	"reroutes_total":                       "Changes of a selected route.",
	"probes_total":                         "Requests for expedited stamps that the relay sent.",
	"suspensions_total":                    "Suspensions of any link.",
	"refused_claims_total":                 "Refused claims of peers, and refused announcements of clients.",
	"peers":                                "Peers in each state.",
	"peer_up":                              "1 if the link works.",
	"peer_info":                            "Always 1. The label protocol is the one that the link negotiated.",
	"peer_rtt_seconds":                     "Smoothed round-trip time of the link.",
	"peer_claims":                          "Claims that are now received from the peer, selected from it, or exported to it.",
	"peer_announce_messages_total":         "Announcement messages on the link's session.",
	"peer_stream_bytes_total":              "Bytes of announcements and control messages on the link's session.",
	"peer_quic_bytes_total":                "All bytes on the link's session.",
	"peer_quic_packets_total":              "All packets on the link's session.",
	"peer_lost_packets_total":              "Packets that the link's session sent and lost.",
	"peer_suspensions_total":               "Suspensions of the link's session.",
}

// addHelpTexts completes the HELP lines of exposition, which the metrics library leaves without text.
func addHelpTexts(exposition string) string {
	lines := strings.Split(exposition, "\n")
	for index, line := range lines {
		if name, isHelp := strings.CutPrefix(line, "# HELP "); isHelp {
			lines[index] += " " + cmp.Or(metricHelpTexts[strings.TrimPrefix(name, metricPrefix)], "A statistic of the process or of the Go runtime.")
		}
	}
	return strings.Join(lines, "\n")
}
