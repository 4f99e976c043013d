package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
)

// Client reads the Source behind an admin HTTP server. It takes its credentials from the context: see CredentialFlags.
type Client struct {
	// Address is HOST:PORT, or the base URL of a reverse proxy.
	Address string
}

// RedactAddress returns a Client.Address without the password of its URL.
func RedactAddress(address string) string {
	if parsed, err := url.Parse(address); err == nil && parsed.User != nil {
		return parsed.Redacted()
	}
	return address
}

// GetStatus implements Source.
func (c Client) GetStatus(ctx context.Context) (Status, error) {
	return FetchJSON[Status](ctx, c.Address, "/api/status")
}

// ListPeers implements Source.
func (c Client) ListPeers(ctx context.Context) ([]Peer, error) {
	return FetchJSON[[]Peer](ctx, c.Address, "/api/peers")
}

// ListRoutes returns the whole result of Source.ListRoutes.
func (c Client) ListRoutes(ctx context.Context, prefix string, limit int) (RouteList, error) {
	query := url.Values{"prefix": {prefix}, "limit": {strconv.Itoa(limit)}}
	return FetchJSON[RouteList](ctx, c.Address, "/api/routes?"+query.Encode())
}

// SetCordoned calls Controller.SetCordoned, and returns the relay's status afterwards.
func (c Client) SetCordoned(ctx context.Context, isCordoned bool) (Status, error) {
	method := http.MethodDelete
	if isCordoned {
		method = http.MethodPut
	}
	return requestJSON[Status](ctx, method, c.Address, "/api/cordon")
}

// GetRoute implements Source.
func (c Client) GetRoute(ctx context.Context, name string) (RouteDetail, error) {
	return FetchJSON[RouteDetail](ctx, c.Address, "/api/routes?"+url.Values{"name": {name}}.Encode())
}

// SaveProfile writes the response of /debug/pprof/QUERY, such as "heap?gc=1", to the file at path.
func (c Client) SaveProfile(ctx context.Context, query, path string) error {
	response, err := sendRequest(ctx, http.MethodGet, c.Address, "/debug/pprof/"+query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

// FetchJSON decodes the response to a GET of path. address has the form of Client.Address.
func FetchJSON[T any](ctx context.Context, address, path string) (T, error) {
	return requestJSON[T](ctx, http.MethodGet, address, path)
}

func requestJSON[T any](ctx context.Context, method, address, path string) (T, error) {
	var value T
	response, err := sendRequest(ctx, method, address, path)
	if err != nil {
		return value, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body) // To its end, which keeps the connection.
	if err = cmp.Or(err, json.Unmarshal(content, &value)); err != nil {
		return value, fmt.Errorf("%s %s: decode response: %w", method, response.Request.URL.Redacted(), err)
	}
	return value, nil
}

// sendRequest returns the response to a request without a body, or an error unless its status is 200.
func sendRequest(ctx context.Context, method, address, path string) (*http.Response, error) {
	baseURL, connectors := strings.TrimSuffix(address, "/"), getConnectorSource(ctx)
	if !strings.Contains(address, "://") {
		if _, _, err := net.SplitHostPort(baseURL); err != nil {
			return nil, fmt.Errorf("admin address %q: expected HOST:PORT or a URL", address)
		}
		baseURL = connectors.current.Load().scheme + "://" + baseURL
	}
	request, err := http.NewRequestWithContext(ctx, method, baseURL+path, nil)
	if err != nil {
		return nil, fmt.Errorf("admin address %q: %w", address, err)
	}
	response, err := connectors.sendWithCredentials(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("%s %s: HTTP 404: expected a relay whose build has this endpoint", method, request.URL.Redacted())
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, 256))
	return nil, fmt.Errorf("%s %s: HTTP %d: %q", method, request.URL.Redacted(), response.StatusCode, strings.TrimSpace(string(message)))
}
