//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/moqclient"
	"github.com/relaymesh/relaymesh/internal/transport"
	"github.com/relaymesh/relaymesh/internal/transport/clientquic"
)

func (r *sessionsRun) openSocket() (*clientquic.Socket, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	r.sockets = append(r.sockets, clientquic.NewSocket(conn))
	return r.sockets[len(r.sockets)-1], nil
}

// dialSessions opens count sessions, and calls serve with each.
func (r *sessionsRun) dialSessions(count, sessionsPerSocket int, publisher *moqclient.Publisher, serve func(int, *moqclient.Session) error) (err error) {
	address := r.relay.clientAddress
	if r.WebTransport {
		address = "https://" + address
	}
	dials, ctx := errgroup.WithContext(r.ctx)
	dials.SetLimit(dialConcurrency)
	var socket *clientquic.Socket
	for index := 0; index < count && err == nil; index++ {
		if index%sessionsPerSocket == 0 {
			if socket, err = r.openSocket(); err != nil {
				break
			}
		}
		// The certificate of --dev is self-signed, and the address is that of this run's own process.
		options := clientquic.DialOptions{TLS: &tls.Config{InsecureSkipVerify: true}, Socket: socket, OffersExtensions: publisher != nil}
		dials.Go(func() error {
			connection, err := clientquic.Dial(ctx, address, options)
			for errors.Is(err, clientquic.ErrHandshakeRefused) && sleepUnlessCancelled(ctx, redialDelay) == nil {
				connection, err = clientquic.Dial(ctx, address, options)
			}
			if err != nil {
				return err
			}
			context.AfterFunc(connection.Context(), func() { r.cancel(fmt.Errorf("a session ended: %w", context.Cause(connection.Context()))) })
			return serve(index, moqclient.NewSession(connection, moqclient.Options{Publisher: publisher}))
		})
	}
	return errors.Join(dials.Wait(), err)
}

func (r *sessionsRun) publishNames() error {
	r.publisher = moqclient.NewPublisher()
	err := r.publisher.Publish(nil, r.names[r.Popular:]...)
	for index, name := range r.names[:r.Popular] {
		err = errors.Join(err, r.publisher.Publish(newFrameProducer(r.FrameRate, r.FrameBytes, float64(index)/float64(r.Popular)), name))
	}
	return errors.Join(err, r.dialSessions(1, 1, r.publisher, func(int, *moqclient.Session) error { return nil }))
}

// measureConnections calls connect, which opens count sessions, and adds its time and the relay's RSS per session.
func (r *sessionsRun) measureConnections(label string, count int, connect func() error) error {
	fmt.Fprintf(os.Stderr, "[%6.1fs] connecting %d %ss\n", getTime().Seconds(), count, label)
	if r.rssKiB == 0 {
		r.rssKiB = r.measureRSS()
	}
	waitForProfile := r.startProfile(label+"s", 2*time.Second)
	startTime, earlierKiB := getTime(), r.rssKiB
	if err := connect(); err != nil {
		return err
	}
	r.figures.addFigure(fmt.Sprintf("all %ss connected and served, s", label), (getTime() - startTime).Seconds())
	r.rssKiB = r.measureRSS()
	r.figures.addFigure(fmt.Sprintf("RSS per %s, KiB", label), (r.rssKiB-earlierKiB)/float64(count))
	return waitForProfile()
}

func (r *sessionsRun) connectFollowers() error {
	endIndexByName := map[string]int{}
	for index, name := range r.names[:r.Popular+singleEndCount+r.Burst] {
		endIndexByName[name] = index
	}
	r.followers = make([]*sessionRecorder, r.Followers)
	return r.measureConnections("follower", r.Followers, func() error {
		if err := r.dialSessions(r.Followers, 1, nil, func(index int, session *moqclient.Session) error {
			follower := &sessionRecorder{endTimes: make([]time.Duration, len(endIndexByName))}
			r.followers[index] = follower
			go func() { r.cancel(follower.recordAnnouncements(r.ctx, session, endIndexByName)) }()
			return nil
		}); err != nil {
			return err
		}
		return waitForRecorders(r.ctx, "the followers' tables", r.followers, func(recorder *sessionRecorder) bool { return recorder.shownCount == r.Names })
	})
}

func (r *sessionsRun) connectViewers() error {
	endIndexBySuffix := map[string]int{"": 0}
	r.viewers = make([]*sessionRecorder, r.Sessions-r.Followers)
	return r.measureConnections("viewer", len(r.viewers), func() error {
		if err := r.dialSessions(len(r.viewers), viewersPerSocket, nil, func(index int, session *moqclient.Session) error {
			viewer := &sessionRecorder{prefix: r.names[index%r.Popular], endTimes: make([]time.Duration, 1)}
			r.viewers[index] = viewer
			go func() { r.cancel(viewer.recordAnnouncements(r.ctx, session, endIndexBySuffix)) }()
			_, err := session.Subscribe(viewer.prefix, trackName, moqclient.Handler{OnFrame: viewer.recordFrame, OnEnd: func(err error) {
				if reset, isReset := errors.AsType[*transport.Error](err); !isReset || reset.Code != transport.CodeNoRoute { // That is the end of the broadcast.
					r.cancel(fmt.Errorf("a subscription ended: %w", err))
				}
			}})
			return err
		}); err != nil {
			return err
		}
		return waitForRecorders(r.ctx, "the viewers' first frames", r.viewers, func(recorder *sessionRecorder) bool { return recorder.shownCount == 1 && len(recorder.frames) > 0 })
	})
}
