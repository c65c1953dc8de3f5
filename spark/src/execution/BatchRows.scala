package io.lazyjoin.spark.execution

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructType}
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * Nested values reach Spark's operators as copies in its own row format, as they do after a shuffle.
 *
 * A batch gives out views of them instead, whose `get` and `copy` read a member without asking
 * whether it is null. Arrow then throws, and a vector that gave zero would make answers wrong.
 */
private[spark] object BatchRows {

  /** Whether Spark may have the batches themselves. */
  def areFlat(types: Seq[DataType]): Boolean = types.forall {
    case _: ArrayType | _: MapType | _: StructType => false
    case _ => true
  }

  /** A row is valid until the next one is asked for. */
  def apply(batches: Iterator[ColumnarBatch], types: Seq[DataType]): Iterator[InternalRow] = {
    val copy = UnsafeProjection.create(types.toArray)
    batches.flatMap(_.rowIterator.asScala).map(copy)
  }
}
