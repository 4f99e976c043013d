package clientquic

import (
	"math"
	"testing"

	"github.com/quic-go/quic-go"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/transport"
)

func TestCodeBeyond32BitsIsNotTakenForAKnownOne(t *testing.T) {
	const code = 1<<32 + uint64(transport.CodeUnauthorized)
	require.Equal(t, &transport.Error{Code: math.MaxUint32}, translateError(&quic.StreamError{ErrorCode: quic.StreamErrorCode(code)}))
	require.Equal(t, &transport.Error{Code: math.MaxUint32, IsSession: true}, translateError(&quic.ApplicationError{ErrorCode: quic.ApplicationErrorCode(code)}))
}
