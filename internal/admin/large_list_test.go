package admin_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
)

// slowListSource takes 15 s per list, as a relay that lists 200,000 routes in 3 s would for a million.
type slowListSource struct{ admin.Source }

func (slowListSource) ListRoutes(ctx context.Context, _ string, _ int) (admin.RouteList, error) {
	time.Sleep(15 * time.Second)
	return admin.RouteList{}, ctx.Err()
}

func TestRouteListOfTheMaximumLimitDoesNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, http.StatusOK, requestPath(slowListSource{admintest.NewExampleSource()}, "/api/routes?limit=1000000").Code)
	})
}
