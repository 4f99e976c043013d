package relay

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/core/timing"
	"github.com/relaymesh/relaymesh/internal/identity"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/addressrace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	// firstResolutionWait is how long a new name's dialer waits to learn whether the name has several relays.
	firstResolutionWait = 250 * time.Millisecond
	// firstDialWait is how long a silent address keeps the next from being dialed. Its handshake takes much longer to fail.
	firstDialWait = time.Second
	// resolutionTimeout allows for the resolver's own retries.
	resolutionTimeout = 15 * time.Second
	// maxLinksFactor times peer-dns-links bounds the links of one name, which a server that answers with a random subset would
	// add without end. maxDialersFactor bounds its dialers likewise while its addresses fail.
	maxLinksFactor   = 4
	maxDialersFactor = 8
)

// peerEntry is one entry of the setting peer. Relay.mutex guards it.
type peerEntry struct {
	address string
	ctx     context.Context
	cancel  context.CancelFunc
	// firstResolution is closed once the name has been resolved, or that has failed. It is nil for an IP address.
	firstResolution chan struct{}
	// members are the addresses of a name that has had several of one family, in this relay's order of preference.
	// While it is nil the entry has one dialer, which races the addresses of one relay.
	members []string
	dialers map[string]*dialer
}

// peerEntries is the setting peer, with the settings for its names.
type peerEntries struct {
	entries            map[string]*peerEntry
	linksPerName       int
	resolutionInterval time.Duration
}

// hasMembers reports whether a name has had several addresses, among which the relay chooses.
func (e peerEntries) hasMembers() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(e.entries)), func(entry *peerEntry) bool { return entry.members != nil })
}

// iterateDialers needs Relay.mutex.
func (r *Relay) iterateDialers(yield func(*dialer) bool) {
	for _, entry := range r.peerEntries.entries {
		for _, d := range entry.dialers {
			if !yield(d) {
				return
			}
		}
	}
}

// setPeerEntries starts and stops dialers. It closes the sessions that were dialed for a removed entry.
func (r *Relay) setPeerEntries(settings config.Settings) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entries := r.peerEntries.entries
	r.peerEntries.linksPerName, r.peerEntries.resolutionInterval = settings.PeerDNSLinks, time.Duration(settings.PeerDNSInterval)
	var removedIDs []uint64
	for address, entry := range entries {
		if !slices.Contains(settings.Peers, address) {
			entry.cancel()
			delete(entries, address)
			for _, d := range entry.dialers {
				removedIDs = append(removedIDs, d.peerID)
			}
		}
	}
	var closeDelay time.Duration
	if settings.Source != "" { // The relay that dials the replacement of a link can read the source an interval later.
		closeDelay = time.Duration(settings.SourceInterval) + timing.Lease
	}
	for _, id := range removedIDs {
		if p := r.peers[id]; p != nil && p.peerSession.IsDialer() {
			time.AfterFunc(closeDelay, p.closeIfUnlisted)
		}
	}
	for _, address := range settings.Peers {
		if entries[address] == nil {
			entry := &peerEntry{address: address, dialers: map[string]*dialer{}}
			entry.ctx, entry.cancel = context.WithCancel(r.dialContext)
			if _, err := netip.ParseAddrPort(address); err != nil {
				entry.firstResolution = make(chan struct{})
				go r.followName(entry)
			}
			entries[address] = entry
			r.startDialerLocked(entry, address)
		}
	}
}

func (p *peer) closeIfUnlisted() {
	p.relay.mutex.Lock()
	isListed := slices.ContainsFunc(slices.Collect(p.relay.iterateDialers), p.isAtAddressLocked)
	p.relay.mutex.Unlock()
	if !isListed {
		p.session.Close(transport.CodeClosed, reasonPeerRemoved)
	}
}

// followName resolves the name of entry until that is removed. A failed lookup changes nothing.
func (r *Relay) followName(entry *peerEntry) {
	for isFirst := true; ; isFirst = false {
		ctx, cancel := context.WithTimeout(entry.ctx, resolutionTimeout)
		addresses, err := addressrace.ResolveAddresses(ctx, entry.address)
		cancel()
		members := r.rankMembers(addresses)
		r.mutex.Lock()
		if d := entry.dialers[entry.address]; d != nil && err == nil && d.remoteAddress.IsValid() && !slices.Contains(addresses, d.remoteAddress) {
			d.remoteAddress, d.confirmedLink = netip.AddrPort{}, nil // The name has moved away from the linked peer.
			d.notifyChange()
		}
		if len(members) > 1 || len(members) == 1 && entry.members != nil {
			entry.members = members
			r.selectMembersLocked(entry)
		}
		interval := r.peerEntries.resolutionInterval
		r.mutex.Unlock()
		if isFirst {
			close(entry.firstResolution)
		}
		if !wait.Sleep(entry.ctx, interval) {
			return
		}
	}
}

// rankMembers keeps one family, since a relay with both has two addresses. Each relay has its own random but lasting order (rendezvous hashing),
// so relays that share a name form a random graph, in which a change of members moves few links.
func (r *Relay) rankMembers(addresses []netip.AddrPort) []string {
	type member struct {
		address string
		rank    uint64
	}
	local := r.peerEndpoint.GetLocalAddress().(*net.UDPAddr).AddrPort().Addr().Unmap()
	if local == netip.IPv6Unspecified() && len(addresses) > 0 {
		local = addresses[0].Addr() // The resolver sorts a family that this host can reach first.
	}
	var members []member
	for _, address := range addresses {
		if address.Addr().Is4() == local.Is4() {
			members = append(members, member{address.String(), identity.DeriveRelayID(r.initialSettings.Name + " " + address.String())})
		}
	}
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.rank, b.rank) })
	var ranked []string
	for _, m := range slices.Compact(members) {
		ranked = append(ranked, m.address)
	}
	return ranked
}

// reviewPeerEntriesLocked runs at each tick.
func (r *Relay) reviewPeerEntriesLocked() {
	for id, p := range r.peers {
		p.isDraining = r.node.Table.IsRelayDraining(id) || p.isDraining && p.getStateLocked() != admin.PeerUp
	}
	for _, entry := range r.peerEntries.entries {
		if entry.members != nil {
			r.selectMembersLocked(entry)
		}
	}
}

// selectMembersLocked dials the first members that work, and those before them that do not. It closes no link: that of
// an address which is no longer selected or listed carries routes, and stays until it ends by itself.
func (r *Relay) selectMembersLocked(entry *peerEntry) {
	if r.health.isStopping { // A link that the exit overtakes would look like a crash.
		return
	}
	linksPerName, linkCount := r.peerEntries.linksPerName, 0
	for _, d := range entry.dialers {
		if d.isSelected = false; d.hasWorkingLinkLocked() {
			linkCount++
		}
	}
	var usableIDs []uint64 // 0 stands for a first dial in progress.
	for _, address := range entry.members {
		d := entry.dialers[address]
		if len(usableIDs) == linksPerName || d == nil && (linkCount >= maxLinksFactor*linksPerName || len(entry.dialers) >= maxDialersFactor*linksPerName) {
			break
		}
		if d == nil {
			d = r.startDialerLocked(entry, address)
		}
		isNew := d.peerID == 0 && d.lastError == "" && time.Since(d.startTime) < firstDialWait
		if d.isSelected = true; isNew || d.hasWorkingLinkLocked() && !slices.Contains(usableIDs, d.peerID) {
			usableIDs = append(usableIDs, d.peerID)
		}
	}
	for address, d := range entry.dialers {
		if !d.isSelected && r.peers[d.peerID] == nil {
			d.cancel()
			delete(entry.dialers, address)
		}
	}
}

// hasWorkingLinkLocked is false for a peer that drains, so that its replacement is linked before it exits.
func (d *dialer) hasWorkingLinkLocked() bool {
	p := d.relay.peers[d.peerID]
	return p != nil && p.getStateLocked() != admin.PeerSuspended && !p.isDraining
}
