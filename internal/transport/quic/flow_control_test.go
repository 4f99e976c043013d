package quic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExtraCreditOfBlockedPeerIsBounded(t *testing.T) {
	flow := flowControl{receiveLimit: connectionWindow}
	for now := time.Duration(0); now < time.Hour; now += extraCreditInterval {
		require.NoError(t, flow.receiveBytes(flow.receiveLimit-flow.receivedBytes))
		flow.grantExtraCredit(now)
	}
	require.EqualValues(t, connectionWindow+maxExtraCreditBytes, flow.receiveLimit)
	require.Equal(t, Never, flow.getExtraCreditTime())
}
