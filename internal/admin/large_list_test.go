package admin_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/admin/admintest"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// slowListSource takes 15 s per list, as a relay that lists 200,000 routes in 3 s would for a million.
type slowListSource struct{ admin.Source }

func (slowListSource) ListRoutes(ctx context.Context, _ string, _ int) (admin.RouteList, error) {
	time.Sleep(15 * time.Second)
	return admin.RouteList{}, ctx.Err()
}

func TestRouteListOfTheMaximumLimitDoesNotTimeOut(t *testing.T) {
	var violation error
	synctest.Test(t, func(*testing.T) {
		if code := requestPath(slowListSource{admintest.NewExampleSource()}, "/api/routes?limit=1000000").Code; code != http.StatusOK {
			violation = fmt.Errorf("the status code is %d, expected 200", code)
		}
	})
	testsupport.ExpectFailure(t, violation)
}
