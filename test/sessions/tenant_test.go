//go:build linux

package sessions_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/testsupport"
)

// tenantVariable holds a relay's address, and makes the test binary call runTenant. In
// the test's own process, the tenant's packets would wait behind the goroutines of the load.
const tenantVariable = "SESSIONS_TEST_TENANT"

// runTenant publishes each name on standard input, and prints the events of those names.
func runTenant(address string) error {
	tenant, err := client.Dial(context.Background(), address, client.Options{TLS: unverifiedTLS})
	if err != nil {
		return err
	}
	go func() {
		fmt.Println(tenant.Watch(context.Background(), "tenant", func(events []client.Event) {
			for _, event := range events {
				fmt.Printf("%s active=%t\n", event.Name, event.IsActive)
			}
		}))
	}()
	for names := bufio.NewScanner(os.Stdin); err == nil && names.Scan(); {
		err = tenant.Publish(nil, names.Text())
	}
	return err
}

// startTenant publishes and watches a broadcast. The function that it returns requires that this has not ended, and that another starts.
func startTenant(t *testing.T, address string) (requireUndisturbed func()) {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(executable)
	command.Env = append(os.Environ(), tenantVariable+"="+address)
	names, err := command.StdinPipe()
	require.NoError(t, err)
	tenant := testsupport.StartProcess(t, command, nil)
	publishName := func(name string) {
		_, err := fmt.Fprintln(names, name)
		require.NoError(t, err)
		tenant.WaitForLog(t, name+" active=true")
		require.NotContains(t, tenant.GetLog(), "active=false", "a broadcast of the tenant has ended")
	}
	publishName("tenant/first")
	return func() { publishName("tenant/second") }
}
