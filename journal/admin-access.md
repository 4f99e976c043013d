# Credentials for the admin server

## Problem

The admin server had no authentication, and was about to serve who watches what. Existing scrapes and commands had to keep working.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Without credentials | The old data as before, and the new data only on a loopback address | Refusing to start on another address, which breaks each existing deployment |
| With credentials | They are required on loopback too. Only the two probes are open. | Trusting loopback, through which a reverse proxy would publish everything |
| Tokens | Static, several per file, also as a basic password so that a browser can ask | Client JWTs with an admin claim: the page would need a login flow |
| Certificates | A role of their own in the mesh CA, verified at each request | Verifying in the handshake, which a revocation would not reach. Any relay's certificate: one edge host could read the whole fleet's viewers. |
| The server's identity | Any relay of the CA | Host names, which a crawl does not know |
| Passing credentials through the tools | In the context | A parameter of each function between a command and its requests, in the crawler, `rollout` and the lab |

The histograms are the library's. The start delay samples one start per round from its ID, so a storm pays one store per name. A sample per name would have needed a clock and a lock for each.
