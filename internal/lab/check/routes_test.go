package check

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/lab/history"
)

// addRoutes gives each start in observations one of routes, such as "1AB 2CB": a publication ID of one digit, and the chain.
func addRoutes(observations []history.Observation, routes string) {
	fields := strings.Fields(routes)
	for index := range observations {
		if observations[index].Type != history.Active {
			continue
		}
		route := history.Route{PublicationID: uint64(fields[0][0] - '0')}
		for _, letter := range fields[0][1:] {
			route.Chain = append(route.Chain, int(letter-'A'))
		}
		observations[index].Routes, fields = []history.Route{route}, fields[1:]
	}
}

func TestVerdictsOnRoutesOfTheLastRelay(t *testing.T) {
	const takeover = "1 publish A; 2 publish B; 10 unpublish B"
	for _, testCase := range []struct{ name, links, events, views, routes, expected string }{
		{"true chain", diamond, "1 publish A", "ABCD +1", "1ABD", ""},
		{"empty chain", diamond, "1 publish A", "ABCD +1", "1", "wrong_chain D 1"},
		{"truncated chain", diamond, "1 publish A", "ABCD +1", "1BD", "wrong_chain D 1"},
		{"chain of another relay", diamond, "1 publish A", "ABCD +1", "1AB", "wrong_chain D 1"},
		{"skipped relay", diamond, "1 publish A", "ABCD +1", "1AD", "wrong_chain D 1"},
		{"loop", diamond, "1 publish A", "ABCD +1", "1ABACD", "wrong_chain D 1"},
		{"unknown relay", diamond, "1 publish A", "ABCD +1", "1AZD", "wrong_chain D 1"},
		{"relay without transit", "Ab AC bD CD", "1 publish A", "ABCD +1", "1ABD", "wrong_chain D 1"},
		{"16 links", lineOf18 + " AC", "1 publish A", "ABCDEFGHIJKLMNOPQR +1", "1ACDEFGHIJKLMNOPQR", ""},
		{"17 links", lineOf18 + " AC", "1 publish A", "ABCDEFGHIJKLMNOPQR +1", "1ABCDEFGHIJKLMNOPQR", "wrong_chain R 1"},

		{"fallback at the limit", lineOf3, takeover, "AB +1; C +1 -2 +2 -15 +15", "1ABC 2BC 1ABC", ""},
		{"departed publication beside a standby", lineOf3, takeover, "AB +1; C +1 -2 +2", "1ABC 2BC", "stale_publication C 15"},
		{"departed publication at a paused relay", lineOf3, takeover + "; 11 pause C; 20 resume C", "AB +1; C +1 -2 +2 -20.5 +20.6", "1ABC 2BC 1ABC", ""},
		{"replaced publication", "AB", "1 publish A; 10 publish A", "AB +1", "1AB", "stale_publication B 15"},
		{"replaced publication returns", "AB", "1 publish A; 10 publish A", "A +1; B +1 -10.1 +10.2", "1AB 1AB", "reappearance B 10.2; stale_publication B 15"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			workload, recorded := buildRun(t, testCase.links, testCase.events, testCase.views)
			require.NoError(t, JudgeHistory(workload, recorded, Options{}).Err(), "without routes")
			addRoutes(recorded.Observations[len(workload.Relays)-1], testCase.routes)
			require.Equal(t, testCase.expected, listViolations(JudgeHistory(workload, recorded, Options{})))
		})
	}
}

func TestRouteWithoutItsBroadcastInvalidatesTheRun(t *testing.T) {
	workload, recorded := buildRun(t, "AB", "1 publish A", "AB +1")
	recorded.Observations[1][1].Routes = []history.Route{{Broadcast: 5}}
	require.Equal(t, "invalid_run B 1", listViolations(JudgeHistory(workload, recorded, Options{})))
}
