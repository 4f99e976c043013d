package plan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/core/chain"
)

func generateHosts(regionSizes ...int) (hosts []Host) {
	for region, size := range regionSizes {
		for index := range size {
			name := fmt.Sprintf("r%d-%d", region, index)
			hosts = append(hosts, Host{Name: name, Address: name + ":4444", Region: fmt.Sprint(region)})
		}
	}
	return hosts
}

// measureReach returns how many relays origin reaches without the relay stopped, itself included, and the most hops to one.
func measureReach(p *Plan, origin, stopped string) (relayCount, hopCount int) {
	hopCounts := map[string]int{origin: 0}
	for queue := []string{origin}; len(queue) > 0; queue = queue[1:] {
		for _, next := range p.neighbors[queue[0]] {
			if _, isReached := hopCounts[next]; !isReached && next != stopped {
				hopCount = hopCounts[queue[0]] + 1
				hopCounts[next], queue = hopCount, append(queue, next)
			}
		}
	}
	return len(hopCounts), hopCount
}

func TestPlanSurvivesTheLossOfAnyRelay(t *testing.T) {
	for _, regionSizes := range [][]int{{2}, {3}, {1, 1}, {1, 1, 1}, {1, 5}, {5, 5}, {1, 2, 30, 130}, slices.Repeat([]int{50}, 12), slices.Repeat([]int{2}, 150)} {
		hosts := generateHosts(regionSizes...)
		p := BuildPlan(hosts)
		assert.LessOrEqual(t, p.MaxLinkCount, 100, regionSizes)
		for _, stopped := range p.GatewayNames {
			origin := hosts[len(hosts)-1].Name
			if origin == stopped {
				origin = hosts[0].Name
			}
			relayCount, hopCount := measureReach(p, origin, stopped)
			require.Equal(t, len(hosts)-1, relayCount, "regions %v without %s", regionSizes, stopped)
			require.LessOrEqual(t, 2*hopCount, chain.MaxHops, "regions %v without %s", regionSizes, stopped)
		}
	}
}

func TestRemovingAnEdgeChangesNoOtherList(t *testing.T) {
	hosts := generateHosts(100, 10)
	expected := BuildPlan(hosts).Relays
	delete(expected, hosts[50].Name)
	require.Equal(t, expected, BuildPlan(slices.Delete(hosts, 50, 51)).Relays)
}

func TestParseHosts(t *testing.T) {
	hosts, err := ParseHosts("hosts", "# Europe\r\nHost,Region,Role\r\nfra-1.example.net fra\r\n\r\nb=192.0.2.1:5000,fra,gateway\r\nc=2001:db8::1 ams")
	require.NoError(t, err)
	assert.Equal(t, []Host{{"fra-1", "fra-1.example.net:4444", "fra", false}, {"b", "192.0.2.1:5000", "fra", true}, {"c", "[2001:db8::1]:4444", "ams", false}}, hosts)
	for content, expected := range map[string]string{
		"": "lists no host", "a": "hosts:1: expected [NAME=]HOST", "a fra edge": "hosts:1: expected", "192.0.2.1 fra": "fra-1=192.0.2.1",
		"a.x fra\na.y ams": "hosts:2: line 1 has the name", "a:http fra": "expected a port",
	} {
		_, err := ParseHosts("hosts", content)
		assert.ErrorContains(t, err, expected, content)
	}
}
