package sim

import (
	"fmt"
	"testing"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

func TestRouteAvoidsABackupLinkBehindFourOthers(t *testing.T) {
	s := newScript(formatLine(6, 2)+"r4-A:2 A-r5:2", allV2)
	for index := range 5 {
		s.Links[index].IsBackup = true
	}
	var violation error
	if violations := Run(s.publish(2000, "r0", "x").build(12_000), Options{}).Violations; len(violations) > 0 {
		violation = fmt.Errorf("the schedule has the violations %v", violations)
	}
	testsupport.ExpectFailure(t, violation)
}

func TestRouteStaysOnABackupLinkWhileThePreferredLinkFlaps(t *testing.T) {
	s := newScript("O-V:40 O-A:40 A-V:40", allV2).publish(2000, "O", "x")
	s.Links[2].IsBackup = true
	for index := range 7 {
		s.cut(6000+index*3400, "O", "V").heal(7900+index*3400, "O", "V")
	}
	var violation error
	if changes := listNextHops(t, s.build(29_500), "V"); len(changes) > 2 {
		violation = fmt.Errorf("the next hops are %v, expected O and then A", changes)
	}
	testsupport.ExpectFailure(t, violation)
}
