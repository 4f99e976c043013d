package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

// A draining relay waits for the clients that report a move, and asks its next ones to leave as those finish.

// takeoverPollInterval is how often a client that moves checks whether its views still need the previous session.
const takeoverPollInterval = 20 * time.Millisecond

// moveSession opens the next session while current still works. It fails if current ends first, or the client stops.
func (c *Client) moveSession(current *moqclient.Session) (transport.Session, error) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	if err := cmp.Or(ctx.Err(), current.Context().Err()); err != nil {
		return nil, err
	}
	defer context.AfterFunc(current.Context(), cancel)()
	reporter := &moveReporter{session: current, untriedAddresses: c.addresses.listCandidates()}
	next, err := c.addresses.raceAddresses(ctx, dialPolicy{accept: acceptConnectedRelay, isRetryable: func(address *relayAddress, err error) bool {
		c.logger.Debug("move failed", "error", err)
		reporter.recordFailure(address, err)
		return true
	}})
	if err == nil {
		current.ReportMove()
		c.logger.Info("moved to another relay at the request of the previous one")
	}
	return next, err
}

// moveReporter tells a draining relay whether to wait. One whose client has nowhere to go should exit, so that it can restart.
type moveReporter struct {
	session *moqclient.Session

	mutex            sync.Mutex // Guards the fields below.
	untriedAddresses []*relayAddress
	isAnyBusy        bool
}

func (r *moveReporter) recordFailure(address *relayAddress, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.untriedAddresses = slices.DeleteFunc(r.untriedAddresses, func(untried *relayAddress) bool { return untried == address })
	if _, isBusy := errors.AsType[*clientquic.BusyError](err); isBusy {
		r.isAnyBusy = true
		r.session.ReportMove()
	} else if len(r.untriedAddresses) == 0 && !r.isAnyBusy {
		r.session.FinishMove()
	}
}

// finishMove releases the relay of retiring. The next one has read the client's own names.
func (c *Client) finishMove(retiring *moqclient.Session) {
	c.waitForEntriesToMove(retiring)
	retiring.FinishMove()
}

// cancelMoves releases each draining relay after the next one has failed. Its restart may be the only relay that the client can get.
func (c *Client) cancelMoves() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for retiring := range c.retiringSessions {
		retiring.FinishMove()
	}
}

// waitForEntriesToMove lets a draining relay renew the names that reach the next one late. Its exit bounds the wait.
func (c *Client) waitForEntriesToMove(retiring *moqclient.Session) {
	for retiring.IsDraining() && retiring.Context().Err() == nil && c.hasEntries(retiring) {
		time.Sleep(takeoverPollInterval)
	}
}

func (c *Client) hasEntries(session *moqclient.Session) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for v := range c.views {
		if v.entryCounts[session] > 0 {
			return true
		}
	}
	return false
}
