// Command turnserver relays on loopback for the browser tests. It accepts any user with the
// password "password", prints its URL, and runs until its standard input ends.
package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"os"

	"github.com/pion/turn/v5"
)

const realm = "test"

func main() {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	relays := &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"}
	config := turn.ServerConfig{Realm: realm, PacketConnConfigs: []turn.PacketConnConfig{{PacketConn: socket, RelayAddressGenerator: relays}}}
	config.AuthHandler = func(request *turn.RequestAttributes) (string, []byte, bool) {
		return request.Username, turn.GenerateAuthKey(request.Username, realm, "password"), true
	}
	if _, err := turn.NewServer(config); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("turn:%v\n", socket.LocalAddr())
	_, _ = io.Copy(io.Discard, os.Stdin) // An error ends the input too.
}
