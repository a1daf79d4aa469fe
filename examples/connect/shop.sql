create table customers (id bigint primary key, name text not null);
create table orders (id bigint primary key, customer_id bigint not null, amount numeric(12, 2) not null);

-- Otherwise a delete shows only the primary key, and the job needs the order's customer.
alter table orders replica identity full;

insert into customers values (1, 'Ann'), (2, 'Bo');
