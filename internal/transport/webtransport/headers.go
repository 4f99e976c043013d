package webtransport

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/quic-go/qpack"
	"golang.org/x/net/http/httpguts"
)

// fieldOverheadBytes counts toward the size of a header section for each field (RFC 9114, section 4.2.2).
const fieldOverheadBytes = 32

// maxFieldNameCount bounds the memory of a parsed header, in which a name takes about 100 bytes.
const maxFieldNameCount = 100

var (
	errHeaderTooLarge   = errors.New("the header section exceeds its limit")
	errMalformedRequest = errors.New("the request is malformed")

	pseudoFieldNames     = []string{":method", ":scheme", ":authority", ":path", ":protocol"}
	connectionFieldNames = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}
)

// parseRequest follows RFC 9114, sections 4.2 to 4.4, and RFC 9220. Any error but the two above is one of QPACK.
func parseRequest(block []byte, maxHeaderBytes int) (*http.Request, error) {
	header, pseudoFields := http.Header{}, map[string]string{}
	for decodeField, headerBytes := qpack.NewDecoder().Decode(block), 0; ; {
		field, err := decodeField()
		if errors.Is(err, io.EOF) {
			return buildRequest(pseudoFields, header)
		}
		headerBytes += len(field.Name) + len(field.Value) + fieldOverheadBytes
		switch _, isRepeated := pseudoFields[field.Name]; {
		case err != nil:
			return nil, err
		case headerBytes > maxHeaderBytes || len(header) > maxFieldNameCount:
			return nil, errHeaderTooLarge
		case !httpguts.ValidHeaderFieldValue(field.Value):
			return nil, errMalformedRequest
		case slices.Contains(pseudoFieldNames, field.Name) && !isRepeated && len(header) == 0:
			pseudoFields[field.Name] = field.Value
		case isRegularField(field):
			header.Add(field.Name, field.Value)
		default:
			return nil, errMalformedRequest
		}
	}
}

func isRegularField(field qpack.HeaderField) bool {
	return httpguts.ValidHeaderFieldName(field.Name) && field.Name == strings.ToLower(field.Name) &&
		!slices.Contains(connectionFieldNames, field.Name) && (field.Name != "te" || field.Value == "trailers")
}

func buildRequest(pseudoFields map[string]string, header http.Header) (*http.Request, error) {
	protocol, path, scheme := pseudoFields[":protocol"], pseudoFields[":path"], pseudoFields[":scheme"]
	request := &http.Request{
		Method: pseudoFields[":method"], Host: cmp.Or(pseudoFields[":authority"], header.Get("Host")), RequestURI: path,
		Proto: cmp.Or(protocol, "HTTP/3.0"), ProtoMajor: 3, Header: header, Body: http.NoBody,
	}
	isConnect, isValid := request.Method == http.MethodConnect, httpguts.ValidHeaderFieldName(request.Method) && request.Host != ""
	if isConnect && protocol == "" {
		request.URL, isValid = &url.URL{Host: request.Host}, isValid && path == "" && scheme == ""
	} else {
		var err error
		request.URL, err = url.ParseRequestURI(path)
		isValid = isValid && err == nil && scheme != "" && (isConnect || protocol == "")
	}
	if !isValid {
		return nil, errMalformedRequest
	}
	return request, nil
}

// encodeResponseHeader returns a HEADERS frame.
func encodeResponseHeader(status int, fields ...qpack.HeaderField) []byte {
	var block bytes.Buffer
	encoder := qpack.NewEncoder(&block)
	for _, field := range slices.Insert(fields, 0, qpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)}) {
		_ = encoder.WriteField(field) // A bytes.Buffer returns no error.
	}
	return appendFrame(nil, frameHeaders, block.Bytes())
}
