package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/relaymesh/relaymesh/internal/config"
	"github.com/relaymesh/relaymesh/internal/lab/trace"
	"github.com/relaymesh/relaymesh/internal/textfile"
	"github.com/relaymesh/relaymesh/scenarios"
)

const (
	fileExtension   = ".toml"
	maxExtendsDepth = 16
)

// ListBuiltIn returns the names of the scenarios embedded in the binary.
func ListBuiltIn() []string {
	names, _ := fs.Glob(scenarios.Files, "*"+fileExtension) // the pattern is valid
	for index, name := range names {
		names[index] = strings.TrimSuffix(name, fileExtension)
	}
	slices.Sort(names)
	return names
}

// IsScenario reports whether source is a built-in scenario's name or a path that ends in .toml.
func IsScenario(source string) bool {
	return strings.EqualFold(filepath.Ext(source), fileExtension) || slices.Contains(ListBuiltIn(), source)
}

// GenerateTrace loads the scenario at source and generates its trace.
func GenerateTrace(source string, overrides []string) (*trace.Trace, error) {
	scenario, err := Load(source, overrides)
	if err != nil {
		return nil, err
	}
	return scenario.Generate()
}

// SetFamily moves the scenario to one of ListWorldFamilies. A topology of another kind
// is embedded in it, because its events name relays and links.
func (s *Scenario) SetFamily(family string) error {
	switch {
	case worldFamilies[family] == nil:
		return fmt.Errorf("--family is %q, expected one of %s", family, strings.Join(ListWorldFamilies(), ", "))
	case worldFamilies[s.Topology.Family] == nil:
		s.Topology.EmbedIn = family
	default:
		s.Topology.Family = family
	}
	return nil
}

// Load reads the scenario at source, a built-in name or a path, and applies
// overrides of the form KEY=VALUE, such as "topology.v1_share=1".
func Load(source string, overrides []string) (*Scenario, error) {
	loader := loader{scenario: newDefaultScenario(), merged: map[string]any{}}
	loader.scenario.name = source
	if err := loader.mergeSource(source, 0); err != nil {
		return nil, err
	}
	for _, override := range overrides {
		if err := loader.mergeOverride(override); err != nil {
			return nil, err
		}
	}
	document, err := toml.Marshal(loader.merged)
	if err == nil {
		err = toml.Unmarshal(document, loader.scenario)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	if err := loader.scenario.validateKeys(); err != nil {
		return nil, err
	}
	return loader.scenario, nil
}

// loader merges TOML documents table by table; a later value replaces an earlier one.
type loader struct {
	scenario *Scenario
	merged   map[string]any
}

func (l *loader) mergeSource(source string, depth int) error {
	content, err := scenarios.Files.ReadFile(source + fileExtension)
	if err != nil {
		if content, err = textfile.ReadFile(source); err != nil {
			return fmt.Errorf("scenario %q is neither built in nor a readable file: %w", source, err)
		}
	}
	formatLocation := func(line int) string { return fmt.Sprintf("%s:%d", source, line) }
	layer, err := decodeLayer(content, formatLocation)
	if err != nil {
		return err
	}
	if base := layer.Extends; base != "" {
		if depth == maxExtendsDepth {
			return fmt.Errorf("%s: extends: more than %d levels, or a cycle", source, maxExtendsDepth)
		}
		if filepath.Ext(base) != "" && !filepath.IsAbs(base) {
			base = filepath.Join(filepath.Dir(source), base)
		}
		if err := l.mergeSource(base, depth+1); err != nil && depth == 0 {
			return fmt.Errorf("%s: extends: %w", source, err)
		} else if err != nil {
			return err
		}
	}
	return l.mergeLayer(content, formatLocation)
}

func (l *loader) mergeOverride(override string) error {
	key, value, hasValue := strings.Cut(override, "=")
	if !hasValue || strings.TrimSpace(key) == "extends" {
		return fmt.Errorf("--set %q: expected KEY=VALUE, with any key but extends", override)
	}
	if toml.Unmarshal([]byte("value="+value), new(map[string]any)) != nil {
		value = strconv.Quote(value)
	}
	content := []byte(key + "=" + value)
	formatLocation := func(int) string { return "--set" }
	if _, err := decodeLayer(content, formatLocation); err != nil {
		return err
	}
	return l.mergeLayer(content, formatLocation)
}

// decodeLayer checks one document's syntax, keys and value types while its line numbers are known.
func decodeLayer(content []byte, formatLocation func(line int) string) (*Scenario, error) {
	var layer Scenario
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&layer)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("%s: unknown key %q", formatLocation(line), strings.Join(unknown.Errors[0].Key(), "."))
	}
	if err != nil {
		line, message := config.DescribeDecodeError(err)
		return nil, fmt.Errorf("%s: %s", formatLocation(line), message)
	}
	return &layer, nil
}

func (l *loader) mergeLayer(content []byte, formatLocation func(line int) string) error {
	var tables map[string]any
	if err := toml.Unmarshal(content, &tables); err != nil {
		return err
	}
	l.locateKeys(content, formatLocation)
	// A share set later must not be hidden by a version pattern set earlier.
	if topology, isTable := tables["topology"].(map[string]any); isTable && topology["v1_share"] != nil {
		if topology["versions"] != nil {
			return l.scenario.newKeyError("topology.versions", "conflicts with topology.v1_share; set only one")
		}
		topology["versions"] = []any{}
	}
	mergeTables(l.merged, tables)
	return nil
}

func mergeTables(target, source map[string]any) {
	for key, value := range source {
		sourceTable, isSourceTable := value.(map[string]any)
		targetTable, isTargetTable := target[key].(map[string]any)
		if isSourceTable && isTargetTable {
			mergeTables(targetTable, sourceTable)
		} else {
			target[key] = value
		}
	}
}

// locateKeys records the location of each key of a valid document, and the order of its events.
func (l *loader) locateKeys(content []byte, formatLocation func(line int) string) {
	var parser unstable.Parser
	parser.Reset(content)
	var locateNode func(path []string, node *unstable.Node) []string
	locateNode = func(path []string, node *unstable.Node) []string {
		for keys := node.Key(); keys.Next(); {
			path = append(slices.Clip(path), string(keys.Node().Data))
			l.scenario.locations[strings.Join(path, ".")] = formatLocation(parser.Shape(keys.Node().Raw).Start.Line)
			if len(path) == 2 && path[0] == "events" && !slices.Contains(l.scenario.eventNames, path[1]) {
				l.scenario.eventNames = append(l.scenario.eventNames, path[1])
			}
		}
		if node.Kind == unstable.KeyValue && node.Value().Kind == unstable.InlineTable {
			for children := node.Value().Children(); children.Next(); {
				locateNode(path, children.Node())
			}
		}
		return path
	}
	var tablePath []string
	for parser.NextExpression() {
		if node := parser.Expression(); node.Kind == unstable.KeyValue {
			locateNode(tablePath, node)
		} else {
			tablePath = locateNode(nil, node)
		}
	}
}
