//go:build interop

// Package moqt runs unmodified clients of IETF MoQT against a mesh of relay processes.
package moqt

import (
	"context"
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/testsupport"
)

var binaryPath string

func TestMain(m *testing.M) { testsupport.RunWithBinary(m, &binaryPath) }

// startMesh starts three relays in a line, of which the first link is v1 and the second v2. It returns the client addresses of both ends.
func startMesh(t *testing.T, transitBinaryPath string) (ends [2]string) {
	startRelay := func(path, name string, flags ...string) (process testsupport.Process, clientAddress, peerAddress string) {
		const anyPort = "127.0.0.1:0"
		command := exec.Command(path, append([]string{"relay", "--dev", "--name", name, "--listen", anyPort, "--peer-listen", anyPort, "--admin-listen", anyPort}, flags...)...)
		command.Env = append(os.Environ(), "GOMAXPROCS=2")
		process = testsupport.StartProcess(t, command, nil)
		clientAddress, peerAddress, _ = process.WaitForRelayAddresses(t)
		return process, clientAddress, peerAddress
	}
	_, _, transit := startRelay(transitBinaryPath, "b")
	for index, flags := range [...][]string{{"a", "--protocol", "v1"}, {"c"}} {
		var process testsupport.Process
		process, ends[index], _ = startRelay(binaryPath, flags[0], append(flags[1:], "--peer", transit)...)
		process.WaitForLog(t, `peer linked`)
	}
	return ends
}

// startBalancer forwards each new source address to the next of backends, so that the sessions of one test case use different relays.
func startBalancer(t *testing.T, backends []string) (address string) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		mappings, connectionIDs := map[string]net.Conn{}, map[string]string{}
		for buffer := make([]byte, 1<<16); ; {
			byteCount, client, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			if id, isFound := findSourceConnectionID(buffer[:byteCount]); isFound && connectionIDs[client.String()] == "" {
				connectionIDs[client.String()] = id
			} else if isFound && connectionIDs[client.String()] != id {
				t.Errorf("two connections share %s, and therefore a relay", client)
			}
			mapping := mappings[client.String()]
			if mapping == nil {
				if mapping, err = net.Dial("udp", backends[len(mappings)%len(backends)]); err != nil {
					return
				}
				mappings[client.String()] = mapping
				context.AfterFunc(t.Context(), func() { mapping.Close() })
				go forwardReplies(mapping, socket, client)
			}
			_, _ = mapping.Write(buffer[:byteCount])
		}
	}()
	return socket.LocalAddr().String()
}

// findSourceConnectionID reads the long header of a QUIC packet.
func findSourceConnectionID(packet []byte) (id string, isFound bool) {
	if packet[0]&0x80 == 0 {
		return "", false
	}
	rest := packet[6+int(packet[5]):]
	return string(rest[1 : 1+int(rest[0])]), true
}

func forwardReplies(mapping net.Conn, socket net.PacketConn, client net.Addr) {
	for buffer := make([]byte, 1<<16); ; {
		byteCount, err := mapping.Read(buffer)
		if err != nil {
			return
		}
		_, _ = socket.WriteTo(buffer[:byteCount], client)
	}
}
