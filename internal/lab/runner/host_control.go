//go:build linux

package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"

	"golang.org/x/sync/errgroup"
)

const controlURLPath = "/control"

// assignPublicAddresses gives each relay a client port on its host's address, if a rollout and its clients cross hosts.
// The admin port follows it, and all of these precede the ports of the links.
func (r *run) assignPublicAddresses() {
	if len(r.options.Hosts) < 2 || r.options.ControlPath == "" {
		return
	}
	lastAddresses := slices.Clone(r.options.Hosts)
	for _, host := range r.plan.hostByRelay {
		clientAddress := incrementPort(lastAddresses[host])
		r.publicAddresses, lastAddresses[host] = append(r.publicAddresses, clientAddress), incrementPort(clientAddress)
	}
}

func incrementPort(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr(), address.Port()+1)
}

// forwardControlRequest sends request to the other hosts that it concerns, and reports whether it also concerns this one.
func (r *run) forwardControlRequest(ctx context.Context, request ControlRequest) (isLocal bool, err error) {
	if request.IsFinish {
		var requests errgroup.Group
		for _, host := range r.cluster.others {
			requests.Go(func() error { return r.cluster.postControlRequest(ctx, host, request) })
		}
		return true, requests.Wait()
	}
	index := slices.Index(r.plan.relayNames, request.Relay)
	if index < 0 || r.plan.isLocal(index) {
		return true, nil
	}
	return false, r.cluster.postControlRequest(ctx, r.options.Hosts[r.plan.hostByRelay[index]], request)
}

func (c *cluster) postControlRequest(ctx context.Context, host netip.AddrPort, request ControlRequest) error {
	body, encodeErr := json.Marshal(request)
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+host.String()+controlURLPath, bytes.NewReader(body))
	if err = errors.Join(encodeErr, err); err != nil {
		return err
	}
	answer, err := (&http.Client{Transport: c.client.Transport}).Do(post) // A drain outlasts the timeout of c.client.
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	var response controlResponse
	if err := json.NewDecoder(answer.Body).Decode(&response); err != nil {
		return fmt.Errorf("host %s answered with status %s: %w", host, answer.Status, err)
	}
	return response.getError()
}
