# All of Black Friday's loads together

These questions need separate machines:

1. On 16 machines with a fifteenth of the load: does anything collapse when pushes, views, dashboards, the event log and the file load run together, through each fault?
2. On 240 machines: do the targets hold together, through a paused and a killed node, a killed leader, a rack that is cut off, a power loss, lost disks and a rack's restart?
