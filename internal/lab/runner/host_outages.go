//go:build linux

package runner

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// Hosts date the faults of the real network by numbered beacons, which do not pass through any relay. Only a gap
// in the numbers is an outage, so a host that is merely short of CPU time excuses nothing.
const (
	beaconInterval = 10 * time.Millisecond
	// minLostBeacons in a row are an outage. Fewer are packet loss.
	minLostBeacons = 10
	// minFinalSilence before the history is completed is an outage that has not ended.
	minFinalSilence   = time.Second
	beaconBufferBytes = 8 << 20
)

// beacon is sent from each host's first port to that of every other. The zero value precedes the first.
type beacon struct {
	Sequence uint64
	SendTime time.Duration // From time 0.
}

// outageDetector turns the beacons that one host receives into cut and heal events of the links that lead to it.
type outageDetector struct {
	plan *plan

	mutex       sync.Mutex // Guards lastBeacons.
	lastBeacons []beacon   // Indexed by host.
}

// handleBeacon returns the events of an outage that received has ended.
func (d *outageDetector) handleBeacon(host int, received beacon) []trace.Event {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.lastBeacons[host]
	if received.Sequence <= previous.Sequence {
		return nil
	}
	if d.lastBeacons[host] = received; received.Sequence-previous.Sequence <= minLostBeacons {
		return nil
	}
	return append(d.listLinkEvents(host, trace.Cut, previous.SendTime), d.listLinkEvents(host, trace.Heal, received.SendTime)...)
}

// listOpenOutages returns the cuts of the hosts that are silent at now, which counts from time 0.
func (d *outageDetector) listOpenOutages(now time.Duration) (events []trace.Event) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for host, last := range d.lastBeacons {
		if host != d.plan.hostIndex && now-last.SendTime >= minFinalSilence {
			events = append(events, d.listLinkEvents(host, trace.Cut, last.SendTime)...)
		}
	}
	return events
}

func (d *outageDetector) listLinkEvents(host int, eventType trace.EventType, eventTime time.Duration) (events []trace.Event) {
	for index, link := range d.plan.Links {
		for _, ends := range [][2]int{{link.A, link.B}, {link.B, link.A}} {
			if d.plan.hostByRelay[ends[0]] == host && d.plan.isLocal(ends[1]) {
				events = append(events, trace.Event{Type: eventType, Time: eventTime, A: ends[0], B: ends[1], Link: index, OneWay: true})
			}
		}
	}
	return events
}

// startBeacons exchanges beacons from time 0 until the run ends, and records the outages that have ended.
func (r *run) startBeacons() error {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(r.options.Hosts[r.options.HostIndex]))
	if err != nil {
		return fmt.Errorf("listen for beacons: %w", err)
	}
	context.AfterFunc(r.ctx, func() { _ = conn.Close() })
	r.outages = &outageDetector{plan: r.plan, lastBeacons: make([]beacon, len(r.options.Hosts))}
	r.clients.Go(func() { r.sendBeacons(conn) })
	r.clients.Go(func() { r.receiveBeacons(conn) })
	return conn.SetReadBuffer(beaconBufferBytes)
}

func (r *run) sendBeacons(conn *net.UDPConn) {
	for sequence := uint64(1); wait.Sleep(r.ctx, beaconInterval); {
		if r.isInPreload() || getTime() < r.timeZero {
			continue
		}
		packet, _ := binary.Append(nil, binary.BigEndian, beacon{sequence, getTime() - r.timeZero}) // It has a fixed size.
		for _, host := range r.cluster.others {
			_, _ = conn.WriteToUDPAddrPort(packet, host) // The receiver records the loss.
		}
		sequence++
	}
}

func (r *run) receiveBeacons(conn *net.UDPConn) {
	select {
	case <-r.timeZeroKnown:
	case <-r.ctx.Done():
	}
	for packet := make([]byte, binary.Size(beacon{})); r.ctx.Err() == nil; {
		byteCount, source, _ := conn.ReadFromUDPAddrPort(packet) // After an error there is nothing to decode.
		var received beacon
		_, err := binary.Decode(packet[:byteCount], binary.BigEndian, &received)
		if host := slices.Index(r.options.Hosts, source); err == nil && host >= 0 {
			r.recordOutages(r.outages.handleBeacon(host, received))
		}
	}
}

// recordOutages takes events whose times count from time 0.
func (r *run) recordOutages(events []trace.Event) {
	list := &r.recorder.global
	list.mutex.Lock()
	defer list.mutex.Unlock()
	for _, event := range events {
		event.Time += r.timeZero
		list.events = append(list.events, event)
	}
}
