package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// Client is the Source behind an admin HTTP server.
type Client struct {
	// Address is HOST:PORT, or the base URL of a reverse proxy.
	Address string
}

// GetStatus implements Source.
func (c Client) GetStatus(ctx context.Context) (Status, error) {
	return fetchJSON[Status](ctx, c.Address, "/api/status")
}

// ListPeers implements Source.
func (c Client) ListPeers(ctx context.Context) ([]Peer, error) {
	return fetchJSON[[]Peer](ctx, c.Address, "/api/peers")
}

// ListRoutes implements Source.
func (c Client) ListRoutes(ctx context.Context, prefix string, limit int) (RouteList, error) {
	query := url.Values{"prefix": {prefix}, "limit": {strconv.Itoa(limit)}}
	return fetchJSON[RouteList](ctx, c.Address, "/api/routes?"+query.Encode())
}

// GetRoute implements Source.
func (c Client) GetRoute(ctx context.Context, name string) (RouteDetail, error) {
	return fetchJSON[RouteDetail](ctx, c.Address, "/api/routes?"+url.Values{"name": {name}}.Encode())
}

func fetchJSON[T any](ctx context.Context, address, path string) (T, error) {
	var value T
	baseURL := strings.TrimSuffix(address, "/")
	if !strings.Contains(address, "://") {
		if _, _, err := net.SplitHostPort(baseURL); err != nil {
			return value, fmt.Errorf("admin address %q: expected HOST:PORT or a URL", address)
		}
		baseURL = "http://" + baseURL
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+path, nil)
	if err != nil {
		return value, fmt.Errorf("admin address %q: %w", address, err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return value, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 256))
		return value, fmt.Errorf("GET %s: HTTP %d: %q", request.URL.Redacted(), response.StatusCode, strings.TrimSpace(string(message)))
	}
	if err := json.NewDecoder(response.Body).Decode(&value); err != nil {
		return value, fmt.Errorf("GET %s: decode response: %w", request.URL.Redacted(), err)
	}
	return value, nil
}
