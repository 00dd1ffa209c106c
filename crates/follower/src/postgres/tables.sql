create table tidewatch_feed (
  network text primary key,
  next bigint,
  held bytea
);

create table tidewatch_readings (
  index bigint not null,
  position smallint not null,
  sensor bigint not null,
  gauge text collate "C" not null,
  number bigint not null,
  time timestamptz,
  kind text not null,
  value numeric not null,
  unit text,
  import boolean not null,
  primary key (index, position)
);
create index on tidewatch_readings (gauge, time);

create table tidewatch_gaps (
  index bigint not null,
  sensor bigint not null,
  gauge text not null,
  first bigint not null,
  last bigint not null
);
