# What a moq-lite viewer gets when the end of a MoQT group is assumed

MoQT need not state the end of a group, so the origin assumes one. A MoQT viewer gets a late object on a further stream. A group of moq-lite has only one stream.
A catalog with one update per subgroup therefore lost four of five objects, without an error.

| Option | Result |
| --- | --- |
| Only report the loss | Not built. The catalog would never get an update. |
| Send the object as a new group | Not built. It renumbers all later groups, and presents a delta as a key frame. |
| Assume no end of the newest group at the origin | Not built. MoQT viewers would wait for a subgroup's FIN, a FETCH would not end, and origins of 0.4 would still lose objects. |
| **Hold the FIN at the viewer's relay until a later group begins, and report what comes after it** | 5 of 5 objects arrive. It works with origins of 0.4. |

A player needs the FIN only to go on to the next group, so it loses no time. In moq-lite-07 the end of a group also settles its span, so the FIN is not held there, and the loss is only reported at the end.
