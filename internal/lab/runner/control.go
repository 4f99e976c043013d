//go:build linux

package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/relaymesh/relaymesh/internal/lab/trace"
)

// fleetFileName lists the admin addresses of this host's relays.
const fleetFileName = "fleet.txt"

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
	if response.Error != "" {
		return errors.New(response.Error)
	}
	return nil
}

func (r *run) writeFleetFile() error {
	var content []byte
	for _, index := range r.plan.localRelays {
		content = fmt.Appendln(content, r.relays[index].spec.AdminAddress)
	}
	return os.WriteFile(filepath.Join(r.options.OutputDirectory, fleetFileName), content, 0o644)
}

// serveControlRequests answers requests until ctx ends, and then closes listener.
func (r *run) serveControlRequests(ctx context.Context, listener net.Listener, finishRun func()) error {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return fmt.Errorf("--control: %w", err)
		}
		go func() {
			defer connection.Close()
			var request ControlRequest
			var response controlResponse
			err := json.NewDecoder(connection).Decode(&request)
			if err == nil && request.IsFinish {
				defer finishRun() // After the response, which the exit of the lab could otherwise overtake.
			} else if err == nil {
				err = r.deployRelay(ctx, request)
			}
			if err != nil {
				response.Error = err.Error()
			}
			_ = json.NewEncoder(connection).Encode(response) // The deploy command may have been killed.
		}()
	}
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
		return fmt.Errorf("this host of the lab has no relay %q", request.Relay)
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
