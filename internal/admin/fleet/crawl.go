package fleet

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/identity"
)

// Placeholders of an address template.
const (
	hostPlaceholder = "{host}"
	namePlaceholder = "{name}"
)

// Crawler finds the relays of a mesh by following their peer links. A relay reports the name and the peer
// address of each peer, but not its admin address, so a template derives that. It is not safe for concurrent use.
type Crawler struct {
	template string
	timeout  time.Duration
	// addresses holds the seeds and each address that has ever answered, so that a partition hides no relay.
	addresses []string
	seedCount int
}

// NewCrawler returns a Crawler that starts at the admin addresses seeds. In template, {host} stands for the host of
// a peer's link and {name} for its name. An empty template is {host} with the port of the first seed.
// The timeout applies to each relay separately.
func NewCrawler(seeds []string, template string, timeout time.Duration) (*Crawler, error) {
	if template != "" && !strings.Contains(template, hostPlaceholder) && !strings.Contains(template, namePlaceholder) {
		return nil, fmt.Errorf("address template %q: expected %s or %s in it", template, hostPlaceholder, namePlaceholder)
	}
	if template == "" && len(seeds) > 0 {
		template = DeriveTemplate(seeds[0])
	}
	return &Crawler{template, timeout, slices.Clone(seeds), len(seeds)}, nil
}

// DeriveTemplate returns {host} with the port of seed. It returns "" for a URL, since the port of a reverse proxy says nothing about the relays.
func DeriveTemplate(seed string) string {
	_, port, err := net.SplitHostPort(seed)
	if err != nil || strings.Contains(seed, "://") {
		return ""
	}
	return hostPlaceholder + ":" + port
}

// QueryRelays queries only the given addresses.
func (c *Crawler) QueryRelays(ctx context.Context, addresses []string) []Relay {
	return QueryRelays(ctx, addresses, c.timeout)
}

// CrawlRelays returns the answer of each known address, and of the derived address of each peer for which none of them answers.
func (c *Crawler) CrawlRelays(ctx context.Context) []Relay {
	relays := c.QueryRelays(ctx, c.addresses)
	answers, isQueried, peerNames := IndexByName(relays), map[string]bool{}, map[string]string{}
	for _, relay := range relays {
		isQueried[relay.Address] = true
	}
	for expandedCount := 0; expandedCount < len(relays); {
		var addresses []string
		for _, relay := range relays[expandedCount:] {
			for _, peer := range relay.Peers {
				// A link that the answer with its name lacks can lead to a second process of that name.
				if answer, hasAnswered := answers[peer.Name]; hasAnswered && (!peer.HasSession() || answer.hasSessionWith(relay.Status.Name)) {
					continue
				}
				address := c.deriveAddress(peer)
				if peerNames[address] = cmp.Or(peerNames[address], peer.Name); address != "" && !isQueried[address] {
					isQueried[address], addresses = true, append(addresses, address)
				}
			}
		}
		expandedCount = len(relays)
		for _, relay := range c.QueryRelays(ctx, addresses) {
			if relay.Status == nil {
				if answers[peerNames[relay.Address]].Status == nil {
					relays = append(relays, relay)
				}
			} else if first, hasAnswered := answers[relay.Status.Name]; !hasAnswered || relay.IsOtherProcess(first) { // Two peers may know one relay by different addresses.
				answers[relay.Status.Name] = relay
				relays, c.addresses = append(relays, relay), append(c.addresses, relay.Address)
			}
		}
	}
	for index, relay := range relays {
		if relay.Status == nil {
			relays[index].PeerName = peerNames[relay.Address]
		}
	}
	assignNamesByHost(relays, answers)
	return relays
}

// assignNamesByHost sets the PeerName of a silent address that the template does not explain, if its host has one such address and one silent peer.
func assignNamesByHost(relays []Relay, answers map[string]Relay) {
	indexesByHost, namesByHost := map[string][]int{}, map[string][]string{}
	for index, relay := range relays {
		if host, _, err := net.SplitHostPort(relay.Address); err == nil && relay.Status == nil && relay.PeerName == "" {
			indexesByHost[host] = append(indexesByHost[host], index)
		}
		for _, peer := range relay.Peers {
			if host, _, _ := net.SplitHostPort(peer.Address); peer.Name != "" && !peer.External && answers[peer.Name].Status == nil && !slices.Contains(namesByHost[host], peer.Name) {
				namesByHost[host] = append(namesByHost[host], peer.Name)
			}
		}
	}
	for host, indexes := range indexesByHost {
		if len(indexes) == 1 && len(namesByHost[host]) == 1 {
			relays[indexes[0]].PeerName = namesByHost[host][0]
		}
	}
}

// TrackRelays is CrawlRelays for a process that outlives the fleet's members. It then forgets each address,
// apart from the seeds, that has not answered, unless none has. A relay that returns is found through its peers.
func (c *Crawler) TrackRelays(ctx context.Context) []Relay {
	relays, hasAnswered := c.CrawlRelays(ctx), map[string]bool{}
	for _, relay := range relays {
		if relay.Status != nil {
			hasAnswered[relay.Address] = true
		}
	}
	if len(hasAnswered) > 0 {
		found := slices.DeleteFunc(c.addresses[c.seedCount:], func(address string) bool { return !hasAnswered[address] })
		c.addresses = c.addresses[:c.seedCount+len(found)]
	}
	return relays
}

// deriveAddress returns the admin address of peer, or "" if it has none or the template needs a value that it lacks.
func (c *Crawler) deriveAddress(peer admin.Peer) string {
	host, _, _ := net.SplitHostPort(peer.Address)
	lacksName := strings.Contains(c.template, namePlaceholder) && identity.ValidateName(peer.Name) != nil
	if peer.External || lacksName || host == "" && strings.Contains(c.template, hostPlaceholder) {
		return ""
	}
	bracketedHost := strings.TrimSuffix(net.JoinHostPort(host, ""), ":")
	return strings.NewReplacer(hostPlaceholder, bracketedHost, namePlaceholder, peer.Name).Replace(c.template)
}

// ListSilentPeers returns the sorted names of the peers for which no admin address answered, without
// the external ones. A peer that has never connected is listed by its peer address.
func ListSilentPeers(relays []Relay) []string {
	relaysByName := IndexByName(relays)
	var names []string
	for _, relay := range relays {
		for _, peer := range relay.Peers {
			if _, hasAnswered := relaysByName[peer.Name]; !hasAnswered && !peer.External {
				names = append(names, cmp.Or(peer.Name, peer.Address))
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
