// Package fleet queries the admin servers of many relays and analyzes the mesh that they form.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/textfile"
)

const maxConcurrentQueries = 256

// Relay is the answer of one admin address. Status is nil if, and only if, Error is set.
type Relay struct {
	Address string `json:"address"`
	// PeerName is the name of the peer from which a Crawler derives Address, if that has not answered.
	PeerName string `json:"peer_name,omitempty"`
	Error    string `json:"error,omitempty"`
	// IsRefused means that the host has no process at Address. Any other Error says nothing about the relay.
	IsRefused bool          `json:"-"`
	Status    *admin.Status `json:"status,omitempty"`
	Peers     []admin.Peer  `json:"peers,omitempty"`
	// Status is of an instant between these.
	startTime, endTime time.Time
}

// CheckAPIVersion returns an error unless the relay has answered, and serves events, audiences and histories.
func (r Relay) CheckAPIVersion() error {
	switch {
	case r.Status == nil:
		return errors.New(r.Error)
	case r.Status.APIVersion == 0:
		return fmt.Errorf("relay %s runs the build %s, which like version 0.3 has no events, audiences or histories; upgrade it", r.Status.Name, r.Status.Version)
	}
	return nil
}

// hasSessionWith reports whether the relay has a link to the peer name.
func (r Relay) hasSessionWith(name string) bool {
	return slices.ContainsFunc(r.Peers, func(peer admin.Peer) bool { return peer.Name == name && peer.HasSession() })
}

// IsOtherProcess reports whether two answers with one name are of two processes. One process has one start time, and a peer has one link for each name.
func (r Relay) IsOtherProcess(other Relay) bool {
	if (r.Status.Uptime - other.Status.Uptime).Abs() > max(r.endTime.Sub(other.startTime), other.endTime.Sub(r.startTime)) {
		return true
	}
	isShared := func(peer admin.Peer) bool { return peer.HasSession() && other.hasSessionWith(peer.Name) }
	return slices.ContainsFunc(slices.Concat(r.Peers, other.Peers), admin.Peer.HasSession) && !slices.ContainsFunc(r.Peers, isShared)
}

// checkName returns an error if Address no longer leads to the relay that has answered.
func (r Relay) checkName(ctx context.Context) error {
	status, err := admin.Client{Address: r.Address}.GetStatus(ctx)
	if err == nil && status.Name != r.Status.Name {
		err = fmt.Errorf("its address has led to the relay %s too, expected the address of one relay", status.Name)
	}
	return err
}

// ReadList returns the entries of a file with one entry per line. It ignores
// blank lines, and comments from # to the end of the line.
func ReadList(path string) ([]string, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var entries []string
	for index, line := range strings.Split(string(content), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) > 1 {
			return nil, fmt.Errorf("%s:%d: expected one entry per line, got %d", path, index+1, len(fields))
		}
		entries = append(entries, fields...)
	}
	return entries, nil
}

// QueryRelays queries each distinct address, and returns the answers in the
// order of addresses. The timeout applies to each relay separately.
func QueryRelays(ctx context.Context, addresses []string, timeout time.Duration) []Relay {
	var relays []Relay
	isListed := map[string]bool{}
	for _, address := range addresses {
		if !isListed[address] {
			isListed[address] = true
			relays = append(relays, Relay{Address: address})
		}
	}
	runConcurrently(len(relays), func(index int) { relays[index] = queryRelay(ctx, relays[index].Address, timeout) })
	return relays
}

// runConcurrently returns once query has been called for each index below count.
func runConcurrently(count int, query func(index int)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentQueries)
	for index := range count {
		group.Go(func() error {
			query(index)
			return nil
		})
	}
	_ = group.Wait()
}

func queryRelay(ctx context.Context, address string, timeout time.Duration) Relay {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	client, startTime := admin.Client{Address: address}, time.Now()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return Relay{Address: address, Error: err.Error(), IsRefused: errors.Is(err, syscall.ECONNREFUSED)}
	}
	peers, err := client.ListPeers(ctx)
	if err != nil {
		return Relay{Address: address, Error: err.Error()}
	}
	return Relay{Address: address, Status: &status, Peers: peers, startTime: startTime, endTime: time.Now()}
}

// CollectNames returns the names of the relays and of their peers, by relay ID.
func CollectNames(relays []Relay) map[admin.RelayID]string {
	names := map[admin.RelayID]string{}
	for _, relay := range relays {
		if relay.Status != nil {
			names[relay.Status.ID] = relay.Status.Name
		}
		for _, peer := range relay.Peers {
			if peer.Name != "" {
				names[peer.ID] = peer.Name
			}
		}
	}
	return names
}
