# A benchmark in which moves collapse
## The problem
On one machine `everyday` showed about 30 ms added to p99. On separate machines, with 10 GB and two cores a worker, the same build added 0.8 to 1.5 s
on the public load, 55 s with bursts of old readings, and 77 s with orders that overtook each other. No fix could be judged without such machines.
