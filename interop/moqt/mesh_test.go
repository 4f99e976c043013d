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

type meshRelay struct {
	testsupport.Process
	address string // For clients.
}

// startMesh starts three relays in a line, of which the first link is v1 and the second v2.
func startMesh(t *testing.T, transitBinaryPath string) (first, transit, last meshRelay) {
	startRelay := func(path string, flags ...string) (r meshRelay, peerAddress string) {
		const anyPort = "127.0.0.1:0"
		command := exec.Command(path, append([]string{"relay", "--dev", "--listen", anyPort, "--peer-listen", anyPort, "--admin-listen", anyPort}, flags...)...)
		command.Env = append(os.Environ(), "GOMAXPROCS=2")
		r.Process = testsupport.StartProcess(t, command, nil)
		r.address, peerAddress, _ = r.WaitForRelayAddresses(t)
		return r, peerAddress
	}
	transit, peerAddress := startRelay(transitBinaryPath, "--name", "b")
	first, _ = startRelay(binaryPath, "--name", "a", "--peer", peerAddress, "--protocol", "v1")
	last, _ = startRelay(binaryPath, "--name", "c", "--peer", peerAddress)
	first.WaitForLog(t, `peer linked`)
	last.WaitForLog(t, `peer linked`)
	return first, transit, last
}

// startBalancer forwards each new connection to the next of backends, so that the sessions of one test case use different relays.
func startBalancer(t *testing.T, backends ...meshRelay) (address string) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		mappings := map[string]map[string]net.Conn{} // By source address and connection ID.
		for buffer, connectionCount := make([]byte, 1<<16), 0; ; {
			byteCount, client, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			if mappings[client.String()] == nil {
				mappings[client.String()] = map[string]net.Conn{}
			}
			connections := mappings[client.String()]
			id, hasID := findSourceConnectionID(buffer[:byteCount])
			if hasID && connections[id] == nil {
				mapping, err := net.Dial("udp", backends[connectionCount%len(backends)].address)
				if err != nil {
					return
				}
				connections[id], connectionCount = mapping, connectionCount+1
				context.AfterFunc(t.Context(), func() { mapping.Close() })
				go forwardReplies(mapping, socket, client)
			}
			for mappedID, mapping := range connections { // A relay ignores the short headers of another's connection.
				if !hasID || mappedID == id {
					_, _ = mapping.Write(buffer[:byteCount])
				}
			}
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
