//go:build linux

package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// fleetFileName lists the admin addresses of this host's relays, or of all if the run has publicAddresses.
const fleetFileName = "fleet.txt"

const maxControlRequestBytes = 4 << 10

// ControlRequest changes a running lab. It either finishes the run, or drains and restarts one relay.
type ControlRequest struct {
	IsFinish bool   `json:"finish,omitempty"`
	Relay    string `json:"relay,omitempty"`
	// Version and Build are those of the new process. Their zero values keep the current ones.
	Version int         `json:"version,omitempty"`
	Build   trace.Build `json:"build,omitempty"`
}

type controlResponse struct {
	Error string `json:"error,omitempty"`
}

func (r controlResponse) getError() error {
	if r.Error != "" {
		return errors.New(r.Error)
	}
	return nil
}

// SendControlRequest sends request to the run whose Options.ControlPath is path, and returns once it has been applied.
func SendControlRequest(ctx context.Context, path string, request ControlRequest) error {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return fmt.Errorf("--control: %w", err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var response controlResponse
	if err := errors.Join(json.NewEncoder(connection).Encode(request), json.NewDecoder(connection).Decode(&response)); err != nil {
		return fmt.Errorf("the lab at %s did not answer: %w", path, err)
	}
	return response.getError()
}

func (r *run) writeFleetFile() error {
	var content []byte
	for index, local := range r.relays {
		if local != nil {
			content = fmt.Appendln(content, local.spec.AdminAddress)
		} else if r.publicAddresses != nil {
			content = fmt.Appendln(content, incrementPort(r.publicAddresses[index]))
		}
	}
	return os.WriteFile(filepath.Join(r.options.OutputDirectory, fleetFileName), content, 0o644)
}

// serveControlRequests answers requests until ctx ends, and then closes listener.
func (r *run) serveControlRequests(ctx context.Context, listener net.Listener, finishRun func()) error {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	if r.cluster != nil {
		r.cluster.handlers.HandleFunc("POST "+controlURLPath, func(writer http.ResponseWriter, request *http.Request) {
			r.answerControlRequest(ctx, request.Body, writer, false, finishRun)
		})
	}
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return fmt.Errorf("--control: %w", err)
		}
		go func() {
			defer connection.Close()
			r.answerControlRequest(ctx, connection, connection, r.cluster != nil, finishRun)
		}()
	}
}

// answerControlRequest applies one request.
func (r *run) answerControlRequest(ctx context.Context, input io.Reader, output io.Writer, mayForward bool, finishRun func()) {
	var request ControlRequest
	var response controlResponse
	isLocal, err := true, json.NewDecoder(io.LimitReader(input, maxControlRequestBytes)).Decode(&request)
	if err == nil && mayForward {
		isLocal, err = r.forwardControlRequest(ctx, request)
	}
	if isLocal && request.IsFinish {
		defer finishRun() // After the response, which the exit of the lab could otherwise overtake.
	} else if isLocal && err == nil {
		err = r.deployRelay(ctx, request)
	}
	if err != nil {
		response.Error = err.Error()
	}
	_ = json.NewEncoder(output).Encode(response) // The deploy command may have been killed.
}

// deployment is a ControlRequest for a relay's goroutine.
type deployment struct {
	ControlRequest
	result chan error // Has room for the one result.
}

// deployRelay returns once the relay's new process has started.
func (r *run) deployRelay(ctx context.Context, request ControlRequest) error {
	index := slices.Index(r.plan.relayNames, request.Relay)
	switch err := trace.ValidateVersion(cmp.Or(request.Version, 1), request.Build); {
	case err != nil:
		return err
	case index < 0 || r.relays[index] == nil:
		return fmt.Errorf("the lab has no relay %q", request.Relay)
	case request.Build == trace.OldBuild && r.options.OldLauncher == nil:
		return fmt.Errorf("build %q needs a lab that runs with --old-binary", request.Build)
	}
	requested := deployment{request, make(chan error, 1)}
	for deployments := r.relays[index].deployments; ; {
		select {
		case deployments <- requested:
			deployments = nil
		case err := <-requested.result:
			return err
		case <-ctx.Done():
			return errors.New("the run has ended")
		}
	}
}

// beginDeployment stops the relay, and leaves its start pending.
func (r *relay) beginDeployment(requested deployment) {
	current := r.current.Load()
	if current.isDown.Load() {
		requested.result <- fmt.Errorf("the trace has killed or stopped relay %q", requested.Relay)
		return
	}
	r.records.addApplied(&trace.Event{Type: trace.Stop, Relay: r.index})
	r.stopInstance(current)
	r.pendingStart = &trace.Event{Type: trace.Start, Relay: r.index, Version: cmp.Or(requested.Version, current.spec.Version), Build: requested.Build}
	r.pendingResult = requested.result
}
