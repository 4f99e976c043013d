package admin_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
)

// scanSource lists the routes of scanRoutes.
type scanSource struct {
	admin.Source
	scanRoutes func(ctx context.Context, yield func(admin.Route, error) bool)
}

func (s scanSource) ListRoutes(ctx context.Context, _ string, _ int) (admin.RouteScan, error) {
	return admin.RouteScan{Routes: func(yield func(admin.Route, error) bool) { s.scanRoutes(ctx, yield) }}, nil
}

func TestRouteListOfTheMaximumLimitDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := scanSource{admintest.NewExampleSource(), func(ctx context.Context, yield func(admin.Route, error) bool) {
			time.Sleep(15 * time.Second) // A relay that lists 200,000 routes in 3 s would take that for a million.
			yield(admin.Route{}, ctx.Err())
		}}
		require.Equal(t, http.StatusOK, requestPath(source, "/api/routes?limit=1000000").Code)
	})
}

func TestRouteListIsSentDuringItsScanAndFailsWithIt(t *testing.T) {
	hasResponse := make(chan struct{})
	server := httptest.NewServer(admin.NewHandler(scanSource{admintest.NewExampleSource(), func(_ context.Context, yield func(admin.Route, error) bool) {
		for range 5000 {
			yield(admin.Route{Name: "live"}, nil)
		}
		<-hasResponse
		yield(admin.Route{}, errors.New("the relay has stopped"))
	}}, nil))
	defer server.Close()
	response, err := server.Client().Get(server.URL + "/api/routes?limit=1000000")
	close(hasResponse)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
