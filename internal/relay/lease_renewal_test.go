package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/core/timing"
	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestNextReportIsDueWhenTheOldestLeaseEnds(t *testing.T) {
	leases := []v1.Lease{newLease(1, 0, time.Second)}
	assert.Greater(t, getDelayToLeaseEnd(leases), reportInterval)
	leases = append(leases, newLease(1, 2, timing.Lease-200*time.Millisecond))
	assert.Equal(t, 199*time.Millisecond, getDelayToLeaseEnd(leases))
	leases = append(leases, newLease(2, 0, 2*timing.Lease))
	assert.Equal(t, reportAlignment, getDelayToLeaseEnd(leases))
}
