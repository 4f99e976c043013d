package client_test

import (
	"context"
	"crypto/tls"
	"log/slog"

	"github.com/relaymesh/relaymesh/client"
)

// The exported API of version 0.3. This file does not compile after an incompatible change.
var (
	_ func(context.Context, string, client.Options) (*client.Client, error) = client.Dial

	_ interface {
		Close()
		Context() context.Context
		GetRefusals() <-chan error
		Publish(produce client.Producer, names ...string) error
		Shutdown(ctx context.Context) error
		Subscribe(ctx context.Context, name, trackName string, handleFrame func(client.Frame)) error
		Unpublish(names ...string)
		Watch(ctx context.Context, prefix string, handleEvents func([]client.Event)) error
	} = (*client.Client)(nil)

	_ client.Producer    = func(context.Context, client.TrackWriter) error { return nil }
	_ client.TrackWriter = releasedTrackWriter(nil)
	_                    = releasedTrackWriter(client.TrackWriter(nil))

	_ = client.Options{TLS: &tls.Config{}, Token: "", FallbackAddresses: []string{}, Logger: &slog.Logger{}}
	_ = client.Event{Name: "", IsActive: false, PublicationID: uint64(0)}
	_ = client.Frame{PublicationID: uint64(0), Group: uint64(0), Index: client.MaxFrameBytes, Payload: []byte{}, IsRepeated: false}
	_ = []error{client.ErrClosed, client.ErrUnauthorized, client.ErrOverloaded, client.ErrTrackNotFound, client.ErrTrackClosed, client.ErrFramesMissing}
)

type releasedTrackWriter interface {
	GetBroadcastName() string
	GetTrackName() string
	WriteFrame(payload []byte) error
	FinishGroup()
}
