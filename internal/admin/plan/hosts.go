package plan

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/identity"
)

const (
	defaultPeerPort = "4444"
	gatewayMark     = "gateway"
)

// Host is one relay.
type Host struct {
	Name, Address, Region string
	IsGateway             bool
}

// row is a line of the input, or a record of CSV.
type row struct {
	lineNumber int
	cells      []string
}

// ParseHosts reads lines of the form "[NAME=]HOST[:PORT] REGION [gateway]", or CSV with a header. path is for errors.
func ParseHosts(path, content string) ([]Host, error) {
	content = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(content)
	rows, headerIndex, err := readTable(content)
	// A table with the columns of a plain line may have its comments and spaces too.
	if headerIndex < 0 || headerIndex == 0 && strings.EqualFold(rows[0].cells[1], "region") {
		if hosts, err := collectHosts(path, splitLines(content), parseLine); err == nil || headerIndex < 0 {
			return hosts, err
		}
	}
	columns, headerErr := parseHeader(rows[headerIndex])
	if err = cmp.Or(headerErr, checkTitles(rows[:headerIndex]), err); err != nil {
		return nil, fmt.Errorf("%s:%w", path, err)
	}
	return collectHosts(path, rows[headerIndex+1:], columns.parseRecord)
}

func collectHosts(path string, rows []row, parseHost func(cells []string) (Host, error)) ([]Host, error) {
	var hosts []Host
	lineNumbers := map[string]int{} // By name and by address.
	regions := map[string]string{}  // By regionKey.
	for _, current := range rows {
		host, err := parseHost(current.cells)
		if earlier := cmp.Or(lineNumbers[host.Name], lineNumbers[host.Address]); err == nil && earlier != 0 {
			err = fmt.Errorf("line %d has the name %q or the address %q too", earlier, host.Name, host.Address)
		}
		regionKey := strings.ToLower(norm.NFKC.String(host.Region))
		if earlier := regions[regionKey]; err == nil && earlier != "" && earlier != host.Region {
			err = fmt.Errorf("the region %+q differs only in case or encoding from %+q, expected one spelling", host.Region, earlier)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, current.lineNumber, err)
		}
		hosts, regions[regionKey] = append(hosts, host), host.Region
		lineNumbers[host.Name], lineNumbers[host.Address] = current.lineNumber, current.lineNumber
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("%s lists no host", path)
	}
	return hosts, nil
}

// readTable returns the records of CSV and the index of its header, or -1. An error begins with its line number.
func readTable(content string) (rows []row, headerIndex int, err error) {
	for _, separator := range ",;\t" {
		rows, err = readCSV(content, separator)
		if headerIndex = slices.IndexFunc(rows, isHeader); headerIndex >= 0 {
			break
		}
	}
	return rows, headerIndex, err
}

// splitLines omits empty lines, comments and a header.
func splitLines(content string) (rows []row) {
	for index, line := range strings.Split(content, "\n") {
		line, _, _ = strings.Cut(line, "#")
		current := row{index + 1, strings.Fields(strings.NewReplacer(",", " ", ";", " ", `"`, " ").Replace(line))}
		if len(current.cells) > 0 && (len(rows) > 0 || !isHeader(current)) {
			rows = append(rows, current)
		}
	}
	return rows
}

// readCSV omits empty rows and comments. It returns the rows before an error too.
func readCSV(content string, separator rune) (rows []row, err error) {
	reader := csv.NewReader(strings.NewReader(content))
	reader.Comma, reader.Comment, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, '#', -1, separator != '\t'
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if parseError, isInvalid := errors.AsType[*csv.ParseError](err); isInvalid {
			return rows, fmt.Errorf("%d: %w", parseError.StartLine, err)
		}
		if strings.HasPrefix(strings.TrimSpace(cells[0]), "#") {
			continue
		}
		for index, cell := range cells {
			cell, _, _ = strings.Cut(cell, "#")
			cells[index] = strings.TrimSpace(cell)
		}
		if lineNumber, _ := reader.FieldPos(0); strings.Join(cells, "") != "" {
			rows = append(rows, row{lineNumber, cells})
		}
	}
}

func isHeader(candidate row) bool {
	isRegion := func(cell string) bool { return strings.EqualFold(cell, "region") }
	return len(candidate.cells) > 1 && slices.ContainsFunc(candidate.cells, isRegion) && !strings.ContainsAny(candidate.cells[0], ".:=")
}

// checkTitles allows rows of one cell above the header.
func checkTitles(rows []row) error {
	for _, title := range rows {
		if strings.Join(title.cells[1:], "") != "" {
			return fmt.Errorf("%d: a host precedes the header, expected only a title there", title.lineNumber)
		}
	}
	return nil
}

// columnIndices maps each value of columnMeanings that the header has to its column.
type columnIndices map[string]int

var columnMeanings = map[string]string{
	"name": "name", "relay": "name", "host": "host", "hostname": "host", "address": "host", "ip": "host", "fqdn": "host",
	"port": "port", "region": "region", "role": "role", "tier": "role", "type": "role", gatewayMark: "role",
}

func parseHeader(header row) (columnIndices, error) {
	columns := columnIndices{}
	for index, title := range header.cells {
		meaning := columnMeanings[strings.ToLower(title)]
		if earlier, isRepeated := columns[meaning]; isRepeated && meaning != "" {
			return nil, fmt.Errorf("%d: the columns %q and %q can both be the %s: remove or rename one", header.lineNumber, header.cells[earlier], title, meaning)
		}
		columns[meaning] = index
	}
	_, hasName := columns["name"]
	_, hasHost := columns["host"]
	if hasName || hasHost {
		return columns, nil
	}
	return nil, fmt.Errorf("%d: expected a column \"host\" beside \"region\", got %q", header.lineNumber, header.cells)
}

var isGatewayByRole = map[string]bool{
	gatewayMark: true, "yes": true, "true": true, "x": true, "1": true, "": false, "edge": false, "no": false, "false": false, "0": false,
}

func parseLine(fields []string) (Host, error) {
	if len(fields) < 2 || len(fields) > 3 || len(fields) == 3 && fields[2] != gatewayMark {
		return Host{}, fmt.Errorf("expected [NAME=]HOST[:PORT] REGION [%s], got %q", gatewayMark, strings.Join(fields, " "))
	}
	return buildHost(fields[0], "", fields[1], len(fields) == 3)
}

func (c columnIndices) parseRecord(cells []string) (Host, error) {
	getCell := func(meaning string) string {
		if index, exists := c[meaning]; exists && index < len(cells) {
			return cells[index]
		}
		return ""
	}
	location := cmp.Or(getCell("host"), getCell("name"))
	if getCell("host") != "" && getCell("name") != "" {
		location = getCell("name") + "=" + location
	}
	isGateway, isKnown := isGatewayByRole[strings.ToLower(getCell("role"))]
	switch _, hasRole := c["role"]; {
	case !hasRole && slices.Contains(cells, gatewayMark):
		return Host{}, fmt.Errorf("expected %q in a column \"role\"", gatewayMark)
	case location == "" || getCell("region") == "":
		return Host{}, fmt.Errorf("expected a host and a region, got %q", cells)
	case !isKnown:
		return Host{}, fmt.Errorf("role is %q, expected gateway, edge or nothing", getCell("role"))
	}
	return buildHost(location, getCell("port"), getCell("region"), isGateway)
}

// buildHost takes location as [NAME=]HOST[:PORT].
func buildHost(location, port, region string, isGateway bool) (Host, error) {
	name, address, hasName := strings.Cut(location, "=")
	if !hasName {
		address = name
	}
	hostName, _, err := net.SplitHostPort(address)
	if err != nil {
		hostName = strings.Trim(address, "[]")
		address = net.JoinHostPort(hostName, cmp.Or(port, defaultPeerPort))
	} else if port != "" {
		return Host{}, fmt.Errorf("the port is given twice, in %q and as %q", address, port)
	}
	if _, err := netip.ParseAddr(hostName); err == nil && !hasName {
		return Host{}, fmt.Errorf("expected the relay's name before an IP address, as in fra-1=%s", location)
	} else if !hasName {
		name, _, _ = strings.Cut(hostName, ".")
	}
	return Host{name, address, region, isGateway}, cmp.Or(identity.ValidateName(name), config.CheckPeerAddress(address))
}
