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
		p := BuildPlan(hosts, nil)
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
	expected := BuildPlan(hosts, nil).Relays
	delete(expected, hosts[50].Name)
	require.Equal(t, expected, BuildPlan(slices.Delete(hosts, 50, 51), nil).Relays)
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

func TestNewRegionReversesNoLinkOfTheBase(t *testing.T) {
	for regionCount := 2; regionCount < 8; regionCount++ {
		for added := range regionCount + 1 {
			hosts := generateHosts(slices.Repeat([]int{3}, regionCount+1)...)
			base := BuildPlan(slices.Delete(slices.Clone(hosts), 3*added, 3*added+3), nil).Relays
			next := BuildPlan(hosts, base).Relays
			for name, section := range base {
				assert.Subset(t, next[name].Peers, section.Peers, "%s of %d regions", name, regionCount)
			}
		}
	}
}

func TestCSVAsPeopleSaveIt(t *testing.T) {
	expected := []Host{{"a", "a.example:4444", "fra", true}, {"b", "192.0.2.1:5000", "fra", false}}
	for _, content := range []string{
		"\"host\",\"region\",\"role\"\r\n\"a.example\",\"fra\",\"gateway\"\r\n\"b=192.0.2.1:5000\",\"fra\",\"\"\r\n",
		"Relays;;\n\nHost;Region;Gateway\na.example;fra;TRUE\n;;\nb=192.0.2.1:5000; fra ;no\n",
		"Region\tName\tAddress\tPort\tRole\nfra\ta\ta.example\t\tGateway\nfra\tb\t192.0.2.1\t5000\tedge",
		"relay,region,type,notes\na.example,fra,gateway,\"rack #2,\nleft\"\n# Spare\nb=192.0.2.1:5000,fra,,gateway later # Not yet",
		"\"a.example\";\"fra\";\"gateway\"\n\"b=192.0.2.1:5000\";\"fra\";\n",
		"host,region\na.example,fra,gateway,\n  # c.example,fra\nb=192.0.2.1:5000,fra # 19\" rack, gateway",
		"machine region role\na.example fra gateway\nb=192.0.2.1:5000 fra",
		"machine,region,kind\na.example fra gateway # First\nb=192.0.2.1:5000,fra # Second",
	} {
		actual, err := ParseHosts("hosts", content)
		require.NoError(t, err, content)
		assert.Equal(t, expected, actual, content)
	}
	for content, expectedError := range map[string]string{
		"a fra\nb FRA":                              `hosts:2: the region "FRA" differs only in case or encoding from "fra"`,
		"a z\u00fcrich\rb zu\u0308rich":             "hosts:2: the region",
		"host,ip,region\na,192.0.2.1,fra":           `hosts:1: the columns "host" and "ip"`,
		"host,region,role\na,fra,gw":                `hosts:2: role is "gw"`,
		"host,region,port\na:1,fra,2":               "hosts:2: the port is given twice",
		"host,region\na,":                           "hosts:2: expected a host and a region",
		"region,host\nfra,\"a\nams,b":               "line 2",
		"a.example,fra\nhost,region\nb.example,fra": `hosts:1: a host precedes the header`,
	} {
		_, err := ParseHosts("hosts", content)
		assert.ErrorContains(t, err, expectedError, content)
	}
}
