package admin

import (
	_ "embed" // Enables the go:embed directives.
	"io"
	"net/http"
)

var (
	//go:embed page/index.html
	pageHTML string
	//go:embed page/status.js
	pageScript string
	//go:embed page/mesh.js
	meshScript string
	//go:embed page/status.css
	pageStyle string
)

// registerStatusPage sets the content types itself, because http.FileServer
// would load the system's MIME database into the relay's memory.
func registerStatusPage(mux *http.ServeMux) {
	registerFile := func(pattern, contentType, content string) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", contentType+"; charset=utf-8")
			_, _ = io.WriteString(writer, content) // Fails only if the client has disconnected.
		})
	}
	registerFile("GET /{$}", "text/html", pageHTML)
	registerFile("GET /status.js", "text/javascript", pageScript)
	registerFile("GET /mesh.js", "text/javascript", meshScript)
	registerFile("GET /status.css", "text/css", pageStyle)
	registerFile("GET /favicon.ico", "image/svg+xml", `<svg xmlns="http://www.w3.org/2000/svg"/>`)
}
