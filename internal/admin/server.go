package admin

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

const (
	// DefaultListLimit is the default of the limit parameter of /api/routes and /api/sessions.
	DefaultListLimit = 100
	// MaxListLimit is the maximum of the limit parameter of /api/routes and /api/sessions.
	MaxListLimit = 1_000_000

	// sourceTimeout bounds the calls to the Source for one request. Only its client bounds a list of routes, which can be long.
	sourceTimeout = 5 * time.Second
	writeTimeout  = time.Minute
)

// Serve serves the admin interface on listener until ctx ends, and then returns
// nil. To report the drain on /readyz, pass a ctx that ends after the drain.
func Serve(ctx context.Context, listener net.Listener, source Source, controller Controller) error {
	server := &http.Server{
		Handler:        NewHandler(source, controller),
		ReadTimeout:    10 * time.Second,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: 64 << 10,
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug), // Each TCP health check is a failed TLS handshake.
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(wrapListener(listener, source)); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve admin HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}

// NewHandler returns the handler of every admin endpoint. With a nil controller, none changes the relay.
func NewHandler(source Source, controller Controller) http.Handler {
	endpoints := sourceEndpoints{source, controller}
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", endpoint(endpoints.serveHealth))
	mux.Handle("GET /readyz", endpoint(endpoints.serveReadiness))
	mux.Handle("GET /metrics", endpoint(endpoints.serveMetrics))
	mux.Handle("GET /api/status", endpoint(endpoints.serveStatus))
	mux.Handle("GET /api/peers", endpoint(endpoints.servePeers))
	mux.HandleFunc("GET /api/routes", func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("name") {
			endpoint(endpoints.serveRouteDetail).ServeHTTP(writer, request)
		} else {
			unboundedEndpoint(endpoints.serveRouteList).ServeHTTP(writer, request)
		}
	})
	mux.Handle("GET /api/sessions", endpoint(endpoints.serveSessions))
	mux.Handle("GET /api/events", endpoints.restrictEndpoint(http.HandlerFunc(endpoints.serveEvents)))
	mux.Handle("GET /api/audience", endpoints.restrictEndpoint(endpoint(endpoints.serveAudience)))
	mux.Handle("GET /api/mesh", endpoints.restrictEndpoint(unboundedEndpoint(endpoints.serveMesh)))
	// A browser sends these methods to another origin only after a preflight request, which the server refuses.
	mux.Handle("PUT /api/cordon", endpoint(endpoints.serveCordon))
	mux.Handle("DELETE /api/cordon", endpoint(endpoints.serveCordon))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	registerStatusPage(mux)
	return endpoints.guardHandler(mux)
}

// endpoint is a handler that returns the error of its Source, before it has written a response.
type endpoint func(http.ResponseWriter, *http.Request) error

func (e endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), sourceTimeout)
	defer cancel()
	unboundedEndpoint(e).ServeHTTP(writer, request.WithContext(ctx))
}

// unboundedEndpoint is an endpoint without sourceTimeout.
type unboundedEndpoint endpoint

func (e unboundedEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := e(writer, request); err != nil {
		http.Error(writer, "query relay: "+err.Error(), http.StatusServiceUnavailable)
	}
}

type sourceEndpoints struct {
	source     Source
	controller Controller
}

func (e sourceEndpoints) serveHealth(writer http.ResponseWriter, request *http.Request) error {
	if _, err := e.source.GetStatus(request.Context()); err != nil {
		return err
	}
	fmt.Fprintln(writer, "ok")
	return nil
}

func (e sourceEndpoints) serveReadiness(writer http.ResponseWriter, request *http.Request) error {
	status, err := e.source.GetStatus(request.Context())
	if err != nil {
		return err
	}
	if status.GetState() != StateReady {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(writer, status.GetState())
	return nil
}

func (e sourceEndpoints) serveCordon(writer http.ResponseWriter, request *http.Request) error {
	if e.controller == nil {
		http.Error(writer, "the admin server is read-only: set admin-write, or send the relay SIGUSR1 to cordon it and SIGUSR2 to uncordon it", http.StatusForbidden)
		return nil
	}
	if err := e.controller.SetCordoned(request.Method == http.MethodPut); err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
		return nil
	}
	return e.serveStatus(writer, request)
}

// parseLimit returns the limit parameter. If that is invalid it writes the response.
func parseLimit(writer http.ResponseWriter, request *http.Request) (limit int, isValid bool) {
	text := request.URL.Query().Get("limit")
	limit, err := strconv.Atoi(cmp.Or(text, strconv.Itoa(DefaultListLimit)))
	if isValid = err == nil && limit >= 1 && limit <= MaxListLimit; !isValid {
		http.Error(writer, fmt.Sprintf("limit: expected an integer from 1 to %d, got %q", MaxListLimit, text), http.StatusBadRequest)
	}
	return limit, isValid
}

func (e sourceEndpoints) serveStatus(writer http.ResponseWriter, request *http.Request) error {
	status, err := e.source.GetStatus(request.Context())
	return writeJSON(writer, status, err)
}

func (e sourceEndpoints) servePeers(writer http.ResponseWriter, request *http.Request) error {
	peers, err := e.listSortedPeers(request.Context())
	return writeJSON(writer, peers, err)
}

func (e sourceEndpoints) listSortedPeers(ctx context.Context) ([]Peer, error) {
	peers, err := e.source.ListPeers(ctx)
	peers = append([]Peer{}, peers...) // Encodes as [] instead of null.
	slices.SortFunc(peers, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return peers, err
}

// serveRouteDetail normalizes the name. Clients may write one with extra slashes, which the table does not hold.
func (e sourceEndpoints) serveRouteDetail(writer http.ResponseWriter, request *http.Request) error {
	detail, err := e.source.GetRoute(request.Context(), v1.NormalizePath(request.URL.Query().Get("name")))
	if !e.allowsPrivateData(request) {
		detail.HistoryEntries, detail.IsRedacted = nil, true
	}
	return writeJSON(writer, detail, err)
}

func (e sourceEndpoints) serveRouteList(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	limit, isValid := parseLimit(writer, request)
	if !isValid {
		return nil
	}
	listRoutes, text := e.source.ListRoutes, query.Get("prefix")
	if query.Has("contains") {
		listRoutes, text = e.source.SearchRoutes, query.Get("contains")
	}
	scan, err := listRoutes(request.Context(), strings.TrimLeft(text, "/"), limit)
	if err != nil {
		return err
	}
	if writeRouteList(writer, scan) != nil {
		panic(http.ErrAbortHandler) // The client must not take a part for the whole.
	}
	return nil
}

// writeRouteList writes scan as a RouteList. Each route has a whole writeTimeout.
func writeRouteList(writer http.ResponseWriter, scan RouteScan) error {
	writer.Header().Set("Content-Type", "application/json")
	controller, output, separator := http.NewResponseController(writer), bufio.NewWriterSize(writer, 64<<10), ""
	extendDeadline := func() { _ = controller.SetWriteDeadline(time.Now().Add(writeTimeout)) }
	fmt.Fprint(output, `{"routes":[`)
	for route, err := range scan.Routes {
		encoded, encodingErr := json.Marshal(route)
		extendDeadline()
		_, writeErr := fmt.Fprintf(output, "%s%s", separator, encoded)
		if separator, err = ",", cmp.Or(err, encodingErr, writeErr); err != nil {
			return err
		}
	}
	extendDeadline()
	fmt.Fprintf(output, "],\"match_count\":%d}\n", scan.MatchCount)
	return output.Flush()
}

// writeJSON writes value, unless sourceError is set.
func writeJSON(writer http.ResponseWriter, value any, sourceError error) error {
	if sourceError != nil {
		return sourceError
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeTimeout)) // The query may have used the first one up.
	_, _ = writer.Write(append(encoded, '\n'))                                            // Fails only if the client has disconnected.
	return nil
}
