package v1

import "net/url"

// MaxGoawayAddresses is how many relays the URL of a GOAWAY names.
const MaxGoawayAddresses = 4

// alternativeParameter is in the query, which a client of version 0.4 ignores.
const alternativeParameter = "or"

// FormatGoawayURL returns the URL that names addresses, of which there must be one or more, in the order of preference.
func FormatGoawayURL(addresses []string) string {
	return (&url.URL{Host: addresses[0], RawQuery: url.Values{alternativeParameter: addresses[1:]}.Encode()}).String()
}

// ParseGoawayURL returns up to MaxGoawayAddresses of the form HOST:PORT, and none if text has no host.
func ParseGoawayURL(text string) []string {
	target, err := url.Parse(text)
	if err != nil || target.Host == "" {
		return nil
	}
	addresses := []string{target.Host}
	for _, alternative := range target.Query()[alternativeParameter] {
		if parsed, err := url.Parse("//" + alternative); err == nil && parsed.Host != "" && len(addresses) < MaxGoawayAddresses {
			addresses = append(addresses, parsed.Host)
		}
	}
	return addresses
}
