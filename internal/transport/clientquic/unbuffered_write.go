package clientquic

// WriteUnbuffered is Write, but returns only once all of data has been sent. quic-go never copies a write with a limiter.
func (s sendStream[Code]) WriteUnbuffered(data []byte) (int, error) {
	stream, hasLimiter := s.librarySendStream.(interface {
		WriteWithLimit(data []byte, limiter func(int) int) (int, error)
	})
	if !hasLimiter {
		return s.Write(data)
	}
	byteCount, err := stream.WriteWithLimit(data, func(maxBytes int) int { return maxBytes })
	return byteCount, s.session.translateError(err)
}
