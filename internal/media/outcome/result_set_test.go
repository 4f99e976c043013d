package outcome

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaymesh/relaymesh/internal/media"
)

func TestResultOfALogIsRevisedWhenItsPublisherReturns(t *testing.T) {
	var results resultSet
	results.addResult(media.Event{Publication: media.Publication{ID: 1}, Log: 1, Result: media.ResultMissing})
	assert.Equal(t, media.ResultMissing, results.getWorst())
	results.addResult(media.Event{Publication: media.Publication{ID: 2}, Log: 1, Result: media.ResultComplete})
	assert.Equal(t, media.ResultComplete, results.getWorst())

	results.addResult(media.Event{Log: 2, Result: media.ResultUnknown})
	for id := range media.LogID(2 * maxRevisableResults) {
		results.addResult(media.Event{Log: 3 + id, Result: media.ResultComplete})
	}
	assert.Equal(t, media.ResultUnknown, results.getWorst())
}
