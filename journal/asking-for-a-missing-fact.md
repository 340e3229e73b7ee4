# Asking for a missing fact

Three wrong answers came from a guess where the relay lacked a fact. Each is now a refusal that names what to supply.

## A layered stream's sender (W36, W39)

With no `?source=`, a grant is for the packets of the machine that asks. Through a proxy that names no client, it was tied to the proxy and held nothing. For IPv6 from behind a router, it was open to every machine there.

| option | verdict |
| --- | --- |
| Always require `source`. | It breaks every local program, which gains nothing. It also ends a camera's right to repeat its start from a new address, and IPv6's temporary addresses on the home's own LAN. |
| The library fills in `source`. | Behind NAT it would name an address that no packet has, which is a new silent failure. |
| Refuse only a token that comes from the home itself. | It misses a proxy on another machine. |
| **A start with a token must give `source`, or its own address as `from`.** | Chosen. The documents allow a proxy only with a token. The library always gives `from`, so it also finds a tunnel. |

The cost falls on hand-written callers with a token, who add one parameter, and on senders behind NAT, who must now name their router's address.
A hand-written caller with no token is still taken for a program on the home, as it is for access. If it is really at the far end of a tunnel, it must give `source` as before.

## A plain link with no figure (W46)

Such a link counted as 10 Gbps, so that a guess would slow no household. It therefore admitted any start.

| option | verdict |
| --- | --- |
| Count it as `unknown_mbps`, like a neighbour's link. | A gate's streams share that capacity, so all the households behind it would get 5 Mbps. |
| Admit once a limit has been learned. | A limit comes only after an overload, and is lifted when that ends. Streams would stall as the link got better. |
| **Refuse, except a gate's streams.** | Chosen. Those have no base layer to keep, and learning needs them. The origin serves a refused viewer unmanaged. |

A stream on a neighbour's link with no figure now stays stalled if that neighbour's relay stops for good, where it used to resume as through a plain router.
